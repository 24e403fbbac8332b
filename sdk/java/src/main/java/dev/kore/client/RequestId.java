package dev.kore.client;

import com.google.protobuf.ByteString;
import dev.kore.proto.v1.ChosenId;
import dev.kore.proto.v1.GeneratedId;
import java.io.Serializable;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Identifies a batch across its retries. A batch is applied at most once under one ID, and every
 * retry gets the first outcome.
 */
public final class RequestId implements Serializable {
  private static final long serialVersionUID = 1;

  final dev.kore.proto.v1.RequestId message;

  /** When the first call under a chosen ID began whose outcome is still unknown, or null. */
  final AtomicReference<FirstSend> unsettled = new AtomicReference<>();

  private final FirstSend firstSent;

  RequestId(dev.kore.proto.v1.RequestId message) {
    this(message, null);
  }

  private RequestId(dev.kore.proto.v1.RequestId message, FirstSend firstSent) {
    this.message = message;
    this.firstSent = firstSent;
  }

  /**
   * Returns an ID that the application picks, like an idempotency key. The cluster remembers it for
   * {@code keep}. A later retry is not applied again if it has this very object, after an unknown
   * outcome, or an ID from {@link #withFirstSent}. An asynchronous commit's outcome counts as
   * unknown until {@code get} or {@code join} on its own future has given it.
   */
  public static RequestId chosen(String name, Duration keep) {
    return of(named(name, keep));
  }

  /** Returns a chosen ID on the partition of a routing key, which is part of the ID. */
  public static RequestId chosen(String name, Duration keep, String routingKey) {
    return of(named(name, keep).setRoutingKey(ByteString.copyFromUtf8(routingKey)));
  }

  /** Reads the text of an ID that a client generated: 32 hex digits. */
  public static RequestId parse(String text) {
    if (text.length() != 32) {
      throw new IllegalArgumentException("a generated ID has 32 hex digits: " + text);
    }
    return of(
        HexFormat.fromHexDigitsToLong(text, 0, 16), HexFormat.fromHexDigitsToLong(text, 16, 32));
  }

  /** Returns this chosen ID with the time at which its batch was first sent, for a retry. */
  public RequestId withFirstSent(Instant firstSent) {
    var dated = new RequestId(message, new FirstSend(Objects.requireNonNull(firstSent)));
    dated.unsettled.set(unsettled.get());
    return dated;
  }

  /** Returns when an earlier call may first have run the batch, or null. */
  FirstSend firstSent() {
    FirstSend own = unsettled.get();
    return firstSent == null || own != null && own.ageMs() > firstSent.ageMs() ? own : firstSent;
  }

  /** An application's stored ID may have only the message. */
  private Object readResolve() {
    return unsettled == null ? new RequestId(message) : this;
  }

  static RequestId generated(long timeMs, int home, long random) {
    return of((timeMs << 16 | home) & Long.MAX_VALUE, random);
  }

  private static ChosenId.Builder named(String name, Duration keep) {
    return ChosenId.newBuilder()
        .setName(ByteString.copyFromUtf8(name))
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
