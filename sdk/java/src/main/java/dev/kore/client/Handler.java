package dev.kore.client;

import java.util.List;

/**
 * Turns events into the batch of their effects, for {@link KoreClient#process}. It may see an event
 * many times, and only what it puts in the batch happens exactly once.
 */
@FunctionalInterface
public interface Handler {
  /**
   * Returns the batch, which may be empty, and must have no request ID. An exception counts as a
   * failed attempt, unless it is one of the two below or is caused by an outage.
   */
  Batch handle(List<StreamRecord> records) throws Exception;

  /** No attempt will succeed, so the event is a dead letter at once. */
  final class DeadLetterException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public DeadLetterException(String message) {
      super(message);
    }
  }

  /**
   * Something that the handler needs is down. The events are tried again with backoff, for as long
   * as it takes.
   */
  final class TemporaryException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public TemporaryException(String message, Throwable cause) {
      super(message, cause);
    }
  }
}
