package dev.kore.client;

import java.time.Instant;

/**
 * An event as a reader gets it.
 *
 * @param time when the event committed
 * @param attempt which attempt of a {@link Handler} this is, from 1; an outage raises it too, and a
 *     restart or a rebalance resets it
 * @param lastError what the handler threw in the last attempt, or the {@link KoreException} of its
 *     batch, or null
 */
public record StreamRecord(
    int partition, long offset, Instant time, Event event, int attempt, Exception lastError) {
  public StreamRecord(int partition, long offset, Instant time, Event event) {
    this(partition, offset, time, event, 1, null);
  }

  StreamRecord retried(int attempt, Exception lastError) {
    return new StreamRecord(partition, offset, time, event, attempt, lastError);
  }

  StreamRecord copy() {
    return new StreamRecord(partition, offset, time, event.copy(), attempt, lastError);
  }
}
