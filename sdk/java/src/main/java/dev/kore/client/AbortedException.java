package dev.kore.client;

import dev.kore.proto.v1.AbortReason;
import java.util.Optional;
import java.util.OptionalLong;

/** The batch wrote nothing, and never will under its request ID. */
public final class AbortedException extends KoreException {
  private static final long serialVersionUID = 1;

  private final AbortReason abort;
  private final dev.kore.proto.v1.Key key;
  private final boolean replayed;

  private AbortedException(AbortReason abort, dev.kore.proto.v1.Key key, boolean replayed) {
    super("aborted", Reason.of(abort.getReasonCase()), key == null ? "" : "at " + new Key(key));
    this.abort = abort;
    this.key = key;
    this.replayed = replayed;
  }

  static AbortedException from(AbortReason abort, dev.kore.proto.v1.Batch batch, boolean replayed) {
    int index = indexOf(abort);
    dev.kore.proto.v1.Key key = null;
    if (abort.hasConditionFailed()) {
      if (index < batch.getConditionsCount() && batch.getConditions(index).hasKey()) {
        key = batch.getConditions(index).getKey().getKey();
      }
    } else if (index >= 0 && index < batch.getWritesCount()) {
      key = batch.getWrites(index).getKey();
    }
    return new AbortedException(abort, key, replayed);
  }

  private static int indexOf(AbortReason abort) {
    return switch (abort.getReasonCase()) {
      case CONDITION_FAILED -> abort.getConditionFailed().getCondition();
      case OUT_OF_BOUNDS -> abort.getOutOfBounds().getWrite();
      case OVERFLOW -> abort.getOverflow().getWrite();
      case NOT_A_COUNTER -> abort.getNotACounter();
      default -> -1;
    };
  }

  /**
   * Returns the index of the condition or the add at fault, among the batch's conditions or writes,
   * or -1.
   */
  public int index() {
    return indexOf(abort);
  }

  /** Returns the key of that condition or add. */
  public Optional<Key> key() {
    return Optional.ofNullable(key).map(Key::new);
  }

  /** Returns the version that a failed condition found, or nothing if its key is absent. */
  public OptionalLong foundVersion() {
    var failed = abort.getConditionFailed();
    return failed.hasPresent()
        ? OptionalLong.of(failed.getPresent().getVersion())
        : OptionalLong.empty();
  }

  /** Returns the value of a key that was expected to be absent, if it has at most 64 KiB. */
  public Optional<byte[]> foundValue() {
    var present = abort.getConditionFailed().getPresent();
    return present.hasValue() ? Optional.of(present.getValue().toByteArray()) : Optional.empty();
  }

  /** Returns what a failed {@link Batch#expectNextOffset} found. */
  public OptionalLong foundNextOffset() {
    var failed = abort.getConditionFailed();
    return failed.hasNextOffset() ? OptionalLong.of(failed.getNextOffset()) : OptionalLong.empty();
  }

  /** Returns the counter's value, for {@link Reason#OUT_OF_BOUNDS} and {@link Reason#OVERFLOW}. */
  public OptionalLong current() {
    if (abort.hasOutOfBounds()) {
      return OptionalLong.of(abort.getOutOfBounds().getCurrent());
    }
    return abort.hasOverflow()
        ? OptionalLong.of(abort.getOverflow().getCurrent())
        : OptionalLong.empty();
  }

  /** Returns whether an earlier copy with this request ID had been aborted already. */
  public boolean replayed() {
    return replayed;
  }

  @Override
  public boolean isRetryable() {
    return false;
  }
}
