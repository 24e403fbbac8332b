package dev.kore.client;

import java.util.Locale;

/** Says why a call failed. Each is named after a case in the API's protos. */
public enum Reason {
  // The reasons of an AbortedException.
  CONDITION_FAILED,
  OUT_OF_BOUNDS,
  OVERFLOW,
  NOT_A_COUNTER,
  READS_TOO_LARGE,
  DROPPED,
  /** The consumer no longer owns a partition whose offset it commits. */
  FENCED,
  /** Another batch has already committed some of the consumer's events. */
  OFFSET_MOVED,
  /** The batch will not run from now on. See {@link KoreClient#cancelSince}. */
  CANCELLED,

  // The reasons of a NotAttemptedException that may pass.
  NOT_LEADER,
  BUSY,
  CONTENDED,
  UNAVAILABLE,
  DISK_FULL,
  NEAR_LIMIT,

  // The reasons of a NotAttemptedException that a retry cannot fix.
  TOO_LARGE,
  UNKNOWN_TABLE,
  UNKNOWN_STREAM,
  UNKNOWN_PARTITION,
  ALREADY_EXISTS,
  ID_REUSED,
  ID_FROM_FUTURE,
  OFFSET_DROPPED,
  /** A scan's snapshot is gone. Start the scan again. */
  SNAPSHOT_EXPIRED,
  MALFORMED,
  UNAUTHENTICATED,
  PERMISSION_DENIED,
  INVALID_NAME,
  INVALID_TIMEOUT,
  UNKNOWN_GROUP,
  UNKNOWN_MEMBER,
  /** The group's members are Kafka consumers, or read other partitions. */
  INCOMPATIBLE,
  /** Another process has joined with this member's {@link GroupConfig#instance}. */
  INSTANCE_REPLACED,
  /** The stream was dropped and created again while the member was joining. */
  STREAM_REPLACED,
  /** The client, tail or consumer has been closed. */
  CLOSED,

  // The reasons of an UnknownOutcomeException.
  TIMED_OUT,
  INTERRUPTED,
  /** The cluster may have forgotten the ID. A retry does not help. */
  TOO_OLD,
  /** {@link KoreClient#inspect} found that no batch has been decided under the ID so far. */
  NO_OUTCOME,

  /** A reason that is newer than this library. The exception's type still holds. */
  UNRECOGNIZED;

  static Reason of(Enum<?> protoCase) {
    try {
      return valueOf(protoCase.name());
    } catch (IllegalArgumentException newer) {
      return UNRECOGNIZED;
    }
  }

  String words() {
    return name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
