package dev.kore.client;

import dev.kore.proto.v1.CallOptions;
import dev.kore.proto.v1.CallResponse;
import java.time.Instant;

/**
 * Commits a batch that has a chosen ID. A retry that could run after the ID has been forgotten
 * cancels the ID instead. If that finds an outcome, a copy that cannot run checks that it is this
 * batch's.
 */
final class ChosenIdCall extends BatchCall {
  private final FirstSend began = new FirstSend(Instant.now());
  private final FirstSend earlier;
  private final long keepMs;
  private final boolean isLate;

  /** A late retry's first step, until it has found an outcome. */
  private OutcomeCall cancel;

  /** Set once the caller has stopped waiting. A later response settles nothing for it. */
  private boolean isAbandoned;

  private boolean hasOutcome;

  ChosenIdCall(Router router, dev.kore.proto.v1.Batch batch, RequestId id, long timeout) {
    super(router, batch);
    this.id = id;
    earlier = id.firstSent();
    keepMs = id.message.getChosen().getKeepMs();
    long safeMs = keepMs - Math.min(timeout / Time.MS + COPY_DELAY_MS, keepMs / 2);
    isLate = earlier != null && (earlier.ageMs() >= safeMs || earlier.mayBePast(keepMs));
    cancel = isLate ? new OutcomeCall(router, id, true, earlier) : null;
  }

  @Override
  boolean isDated() {
    return !isLate;
  }

  @Override
  long overdueMs() {
    long spareMs = Math.max(keepMs - COPY_DELAY_MS, 0);
    return earlier == null ? 0 : Math.max(earlier.ageMsMax() - spareMs, 0);
  }

  @Override
  int route(ClusterMap map) {
    return cancel == null ? super.route(map) : cancel.route(map);
  }

  @Override
  int coordinator(ClusterMap map, int home, long now) {
    return isLate ? ClusterMap.NO_GROUP : super.coordinator(map, home, now);
  }

  @Override
  dev.kore.proto.v1.Call.Builder request(CallOptions options) {
    if (cancel != null) {
      return cancel.request(options);
    }
    return super.request(isLate ? options.toBuilder().setDateMs(0).build() : options);
  }

  @Override
  boolean hasNextStep(CallResponse response) {
    if (cancel == null) {
      return false;
    }
    try {
      cancel.decode(response);
    } catch (AbortedException abort) {
      if (abort.reason() == Reason.CANCELLED) {
        throw abort;
      }
    }
    cancel = null;
    return true;
  }

  @Override
  Receipt decode(CallResponse response) {
    boolean isCancelled = response.getAborted().hasCancelled();
    boolean isStoredAbort = isCancelled || response.hasAborted() && response.getReplayed();
    // The ID may have been forgotten, and aborted anew, while this retry was on its way.
    if (isLate && isCancelled || isStoredAbort && earlier != null && earlier.mayBePast(keepMs)) {
      throw new UnknownOutcomeException(Reason.TOO_OLD, id, "");
    }
    Receipt receipt = super.decode(response);
    noteOutcome();
    return receipt;
  }

  @Override
  RuntimeException report(RuntimeException failure) {
    if (failure instanceof AbortedException) {
      noteOutcome();
    } else if (failure instanceof UnknownOutcomeException) {
      noteUnsettled();
    }
    return cancel == null ? failure : cancel.report(failure);
  }

  @Override
  synchronized void noteUnsettled() {
    isAbandoned = true;
    keepFirstSend();
  }

  /** The caller may never get it, because a derived future can time out unseen. */
  private synchronized void noteOutcome() {
    if (!isAbandoned) {
      hasOutcome = true;
      keepFirstSend();
    }
  }

  private void keepFirstSend() {
    id.unsettled.compareAndSet(null, earlier == null ? began : earlier);
  }

  @Override
  synchronized void noteEndOfWait() {
    if (hasOutcome && !isAbandoned) {
      // A second wait must not settle a later use of the ID.
      hasOutcome = false;
      id.unsettled.set(null);
    }
  }
}
