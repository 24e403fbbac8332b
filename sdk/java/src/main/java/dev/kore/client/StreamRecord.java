package dev.kore.client;

import java.time.Instant;

/**
 * An event as a reader gets it.
 *
 * @param time when the event committed
 */
public record StreamRecord(int partition, long offset, Instant time, Event event) {
  StreamRecord copy() {
    return new StreamRecord(partition, offset, time, event.copy());
  }
}
