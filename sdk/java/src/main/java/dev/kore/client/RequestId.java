package dev.kore.client;

import com.google.protobuf.ByteString;
import dev.kore.proto.v1.ChosenId;
import dev.kore.proto.v1.GeneratedId;
import java.io.Serializable;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Objects;

/**
 * Identifies a batch across its retries. A batch is applied at most once under one ID, and every
 * retry gets the first outcome.
 */
public final class RequestId implements Serializable {
  private static final long serialVersionUID = 1;

  final dev.kore.proto.v1.RequestId message;

  RequestId(dev.kore.proto.v1.RequestId message) {
    this.message = message;
  }

  /**
   * Returns an ID that the application picks, like an idempotency key. A retry that gives the same
   * {@code firstSent} is never applied again: {@code keep} after that, it is {@link
   * Reason#TOO_OLD}.
   *
   * @param firstSent when its batch was first sent. Note it once, before that send, and store it
   *     with the name if the program may restart.
   */
  public static RequestId chosen(String name, Instant firstSent, Duration keep) {
    Objects.requireNonNull(firstSent, "give the time of the first send, or use RequestId.undated");
    return of(named(name, keep).setFirstSentMs(Math.max(firstSent.toEpochMilli(), 0)));
  }

  /**
   * Returns a chosen ID with no time of its first send. It is new again {@code keep} after its
   * batch ran, and a retry is then applied a second time. It cannot be cancelled, and {@code keep}
   * must be at least 10 minutes.
   */
  public static RequestId undated(String name, Duration keep) {
    return of(named(name, keep).setUndated(true));
  }

  /** Returns this chosen ID on the partition of a routing key, which becomes part of the ID. */
  public RequestId routedBy(String routingKey) {
    if (!message.hasChosen()) {
      throw new IllegalStateException("only a chosen ID has a routing key");
    }
    ByteString key = ByteString.copyFrom(Bytes.encode(routingKey));
    return of(message.getChosen().toBuilder().setRoutingKey(key));
  }

  /** Reads the text of an ID that a client generated: 32 hex digits. */
  public static RequestId parse(String text) {
    if (text.length() != 32) {
      throw new IllegalArgumentException("a generated ID has 32 hex digits: " + text);
    }
    return of(
        HexFormat.fromHexDigitsToLong(text, 0, 16), HexFormat.fromHexDigitsToLong(text, 16, 32));
  }

  static RequestId generated(long timeMs, int home, long random) {
    return of((timeMs << 16 | home) & Long.MAX_VALUE, random);
  }

  private static ChosenId.Builder named(String name, Duration keep) {
    return ChosenId.newBuilder()
        .setName(ByteString.copyFrom(Bytes.encode(name)))
        .setKeepMs(Time.millis(keep));
  }

  private static RequestId of(ChosenId.Builder chosen) {
    return new RequestId(dev.kore.proto.v1.RequestId.newBuilder().setChosen(chosen).build());
  }

  private static RequestId of(long high, long low) {
    return new RequestId(
        dev.kore.proto.v1.RequestId.newBuilder()
            .setGenerated(GeneratedId.newBuilder().setHigh(high).setLow(low))
            .build());
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof RequestId id && message.equals(id.message);
  }

  @Override
  public int hashCode() {
    return message.hashCode();
  }

  /** Returns a generated ID's hex digits, or a chosen ID's name. */
  @Override
  public String toString() {
    if (message.hasChosen()) {
      return message.getChosen().getName().toStringUtf8();
    }
    GeneratedId id = message.getGenerated();
    return HexFormat.of().toHexDigits(id.getHigh()) + HexFormat.of().toHexDigits(id.getLow());
  }
}
