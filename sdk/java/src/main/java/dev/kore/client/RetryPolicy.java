package dev.kore.client;

import java.time.Duration;
import java.util.Objects;

/**
 * Says what {@link KoreClient#process} does with an event that fails.
 *
 * @param deadLetters the stream for the events that it gives up on, which must exist
 * @param attempts how many times an event is tried by itself; failures are counted in each process,
 *     and crashes by the group, which allows for at least 3 and at most 100
 * @param backoff the wait after the first attempt, which doubles up to {@code backoffMax}
 */
public record RetryPolicy(String deadLetters, int attempts, Duration backoff, Duration backoffMax) {
  public RetryPolicy {
    Objects.requireNonNull(deadLetters);
    if (attempts < 1) {
      throw new IllegalArgumentException("an event needs an attempt");
    }
  }

  /** Returns a policy of 5 attempts, with a backoff from 100 ms to 30 seconds. */
  public static RetryPolicy deadLettersTo(String stream) {
    return new RetryPolicy(stream, 5, Duration.ofMillis(100), Duration.ofSeconds(30));
  }

  public RetryPolicy withAttempts(int count) {
    return new RetryPolicy(deadLetters, count, backoff, backoffMax);
  }

  public RetryPolicy withBackoff(Duration first, Duration longest) {
    return new RetryPolicy(deadLetters, attempts, first, longest);
  }

  long pauseAfter(int attempt) {
    return (long) Math.min(Time.nanos(backoff) * Math.pow(2, attempt - 1), Time.nanos(backoffMax));
  }
}
