package dev.kore.client;

import java.util.List;

/**
 * Turns events into the batch of their effects, for {@link KoreClient#process}. It may see an event
 * many times, and only what it puts in the batch happens exactly once.
 */
@FunctionalInterface
public interface Handler {
  /**
   * Returns the batch, which may be empty, and must have no request ID. After any exception but the
   * one below, the event is tried again for as long as it takes.
   */
  Batch handle(List<StreamRecord> records) throws Exception;

  /** The handler gives up, so the event is a dead letter at once. */
  final class DeadLetterException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public DeadLetterException(String message) {
      super(message);
    }
  }
}
