package dev.kore.client;

import java.util.Optional;

/** A write may have committed, or may still commit. */
public final class UnknownOutcomeException extends KoreException {
  private static final long serialVersionUID = 1;

  private final RequestId id;

  /**
   * It takes a later copy's refusal only as text, so that nobody who unwraps causes mistakes it for
   * the outcome.
   */
  UnknownOutcomeException(Reason reason, RequestId id, String detail) {
    super(
        "outcome unknown",
        reason,
        id == null
            ? detail
            : "batch " + id + " may have committed" + (detail.isEmpty() ? "" : "; " + detail));
    this.id = id;
  }

  /**
   * Returns the batch's request ID. To learn the outcome, commit the same batch with it, or give it
   * to {@link KoreClient#inspect} or {@link KoreClient#cancel}. It is absent only if the call was
   * not a batch that writes.
   */
  public Optional<RequestId> id() {
    return Optional.ofNullable(id);
  }

  @Override
  public boolean isRetryable() {
    return reason() == Reason.TIMED_OUT
        || reason() == Reason.INTERRUPTED
        || reason() == Reason.NO_OUTCOME;
  }
}
