package dev.kore.client;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The monotonic clock in nanoseconds, and the backoff. A reading is never near 0, which can stand
 * for "never".
 */
final class Time {
  static final long MS = 1_000_000;
  private static final long ORIGIN = System.nanoTime() - 3_600_000 * MS;
  private static final Duration LONGEST = Duration.ofDays(36_500);

  private Time() {}

  static long now() {
    return System.nanoTime() - ORIGIN;
  }

  /** Saturates, so that a deadline cannot overflow. */
  static long nanos(Duration duration) {
    return (duration.compareTo(LONGEST) > 0 ? LONGEST : duration).toNanos();
  }

  /** Rounds up, so that a short TTL is not taken for none. */
  static long millis(Duration duration) {
    if (duration.isNegative()) {
      throw new IllegalArgumentException("a duration is negative: " + duration);
    }
    return duration.plusNanos(MS - 1).toMillis();
  }

  /**
   * Doubles with each round, from 10 ms to 200 ms. Half is jitter, so that clients do not retry
   * together.
   */
  static long backoff(int round) {
    long full = Math.min(10 * MS << Math.min(Math.max(round, 0), 8), 200 * MS);
    return ThreadLocalRandom.current().nextLong(full / 2, full + 1);
  }
}
