package dev.kore.client;

import java.time.Duration;
import java.util.Objects;

/**
 * Says what {@link KoreClient#process} does with an event that fails.
 *
 * @param deadLetters the stream for the events that the handler gives up on, which must exist; if
 *     it has the default retention of seven days, the processor changes that to for ever
 * @param backoff the wait after the first attempt, which doubles up to {@code backoffMax}
 */
public record RetryPolicy(String deadLetters, Duration backoff, Duration backoffMax) {
  public RetryPolicy {
    Objects.requireNonNull(deadLetters);
  }

  /** Returns a policy with a backoff from 100 ms to 30 seconds. */
  public static RetryPolicy deadLettersTo(String stream) {
    return new RetryPolicy(stream, Duration.ofMillis(100), Duration.ofSeconds(30));
  }

  public RetryPolicy withBackoff(Duration first, Duration longest) {
    return new RetryPolicy(deadLetters, first, longest);
  }

  long pauseAfter(int attempt) {
    return (long) Math.min(Time.nanos(backoff) * Math.pow(2, attempt - 1), Time.nanos(backoffMax));
  }
}
