package dev.kore.client;

import dev.kore.proto.v1.Invalid;
import dev.kore.proto.v1.NotAttempted;
import java.time.Duration;

/**
 * No copy that this call sent has changed anything. It says nothing of an earlier call with the
 * same ID.
 */
public final class NotAttemptedException extends KoreException {
  private static final long serialVersionUID = 1;

  /** It is the missing name itself for an unknown table or stream. */
  final String detail;

  private final boolean isRetryable;
  private final Duration retryAfter;

  private NotAttemptedException(
      Reason reason, String detail, boolean isRetryable, Duration retryAfter) {
    super("not attempted", reason, detail);
    this.detail = detail;
    this.isRetryable = isRetryable;
    this.retryAfter = retryAfter;
  }

  static NotAttemptedException invalid(Reason reason, String detail) {
    return new NotAttemptedException(reason, detail, false, Duration.ZERO);
  }

  static NotAttemptedException passing(Reason reason, String detail) {
    return new NotAttemptedException(reason, detail, true, Duration.ZERO);
  }

  static NotAttemptedException closed() {
    return invalid(Reason.CLOSED, "");
  }

  static NotAttemptedException unauthenticated() {
    return invalid(Reason.UNAUTHENTICATED, "the token is missing, wrong or revoked");
  }

  static NotAttemptedException from(NotAttempted refusal) {
    if (!refusal.hasInvalid()) {
      return new NotAttemptedException(
          Reason.of(refusal.getReasonCase()),
          refusal.getUnavailable().getClocksInDoubt()
              + refusal.getUnavailable().getEventsMissing()
              + refusal.getUnavailable().getIndexBuilding()
              + refusal.getNearLimit().getDetail(),
          true,
          Duration.ofMillis(refusal.getBusy().getRetryAfterMs()));
    }
    Invalid it = refusal.getInvalid();
    String detail =
        switch (it.getReasonCase()) {
          case UNKNOWN_TABLE -> it.getUnknownTable();
          case UNKNOWN_STREAM -> it.getUnknownStream();
          case ALREADY_EXISTS -> it.getAlreadyExists();
          case MALFORMED -> it.getMalformed();
          case TOO_LARGE ->
              "%s is %d, and the limit is %d"
                  .formatted(
                      it.getTooLarge().getWhat(),
                      it.getTooLarge().getSize(),
                      it.getTooLarge().getLimit());
          case UNKNOWN_PARTITION ->
              "%d is not below %d"
                  .formatted(
                      it.getUnknownPartition().getPartition(), it.getUnknownPartition().getCount());
          case OFFSET_DROPPED ->
              "offset %d is no longer kept; the first is %d"
                  .formatted(it.getOffsetDropped().getAsked(), it.getOffsetDropped().getFirst());
          case PERMISSION_DENIED ->
              "user %s lacks the right %s"
                  .formatted(
                      it.getPermissionDenied().getUser(), it.getPermissionDenied().getNeeds());
          case SNAPSHOT_EXPIRED -> "the scan's snapshot is gone, so start the scan again";
          case ID_FROM_FUTURE -> "this machine's clock is ahead of the cluster's";
          default -> "";
        };
    return invalid(Reason.of(it.getReasonCase()), detail);
  }

  /** Returns how long a busy node asks its clients to wait. */
  public Duration retryAfter() {
    return retryAfter;
  }

  @Override
  public boolean isRetryable() {
    return isRetryable;
  }
}
