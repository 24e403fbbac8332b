package dev.kore.client;

import java.io.Serializable;
import java.time.Duration;
import java.time.Instant;

/**
 * A time by two clocks, because the wall clock can be set back, and the monotonic one stops in a
 * suspend.
 */
final class FirstSend implements Serializable {
  private static final long serialVersionUID = 1;

  /** A first send that is further in the future is from a wrong clock, and proves no age. */
  private static final long CLOCK_SKEW_MS_MAX = 10_000;

  private final Instant wall;
  private final transient long monotonicMs;

  FirstSend(Instant wall) {
    this.wall = wall;
    monotonicMs = Time.now() / Time.MS - Math.max(wallAgeMs(), 0);
  }

  long ageMs() {
    long age = wallAgeMs();
    return age < -CLOCK_SKEW_MS_MAX
        ? Long.MAX_VALUE
        : Math.max(age, Time.now() / Time.MS - monotonicMs);
  }

  /** The time may be another machine's, whose clock is a little fast. */
  long ageMsMax() {
    return Math.min(ageMs(), Long.MAX_VALUE - CLOCK_SKEW_MS_MAX) + CLOCK_SKEW_MS_MAX;
  }

  boolean mayBePast(long keepMs) {
    return ageMsMax() >= keepMs;
  }

  private long wallAgeMs() {
    return Duration.between(wall, Instant.now()).toMillis();
  }

  /** A monotonic reading means nothing in another process. */
  private Object readResolve() {
    return new FirstSend(wall);
  }
}
