package dev.kore.client;

/** A call that did not succeed. Its subclass says whether it may have changed anything. */
public abstract sealed class KoreException extends RuntimeException
    permits AbortedException, NotAttemptedException, UnknownOutcomeException {
  private static final long serialVersionUID = 1;

  private final Reason reason;

  KoreException(String kind, Reason reason, String detail) {
    super(kind + ": " + reason.words() + (detail.isEmpty() ? "" : ": " + detail));
    this.reason = reason;
  }

  public Reason reason() {
    return reason;
  }

  /**
   * Returns whether the same call could succeed later. After an {@link UnknownOutcomeException}, a
   * batch is the same only if it has the same ID.
   */
  public abstract boolean isRetryable();
}
