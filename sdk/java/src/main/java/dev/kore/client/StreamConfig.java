package dev.kore.client;

import dev.kore.proto.v1.Retention;
import java.time.Duration;
import java.util.OptionalInt;
import java.util.OptionalLong;

/**
 * The settings of a new stream.
 *
 * @param partitions by default the cluster's number
 * @param retention how long events are kept
 * @param retentionBytes limits the size of each partition
 */
public record StreamConfig(
    OptionalInt partitions, Duration retention, OptionalLong retentionBytes) {
  /** Spans all the cluster's partitions, and keeps events for 7 days. */
  public static final StreamConfig DEFAULT =
      new StreamConfig(OptionalInt.empty(), Duration.ofDays(7), OptionalLong.empty());

  public StreamConfig withPartitions(int count) {
    return new StreamConfig(OptionalInt.of(count), retention, retentionBytes);
  }

  public StreamConfig withRetention(Duration age) {
    return new StreamConfig(partitions, age, retentionBytes);
  }

  public StreamConfig withRetentionBytes(long bytes) {
    return new StreamConfig(partitions, retention, OptionalLong.of(bytes));
  }

  Retention message() {
    var message = Retention.newBuilder().setAgeMs(Time.millis(retention));
    retentionBytes.ifPresent(message::setBytes);
    return message.build();
  }
}
