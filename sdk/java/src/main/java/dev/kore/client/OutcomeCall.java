package dev.kore.client;

import dev.kore.proto.v1.CallOptions;
import dev.kore.proto.v1.CallResponse;
import java.util.Objects;

/**
 * Inspects or cancels a request ID. It never fails as not attempted, which could be taken for the
 * batch's outcome.
 */
final class OutcomeCall extends Call<Receipt> {
  private final boolean cancels;

  /** When the batch was first sent, or null. */
  private final FirstSend firstSent;

  OutcomeCall(Router router, RequestId id, boolean cancels) {
    this(router, id, cancels, null);
  }

  OutcomeCall(Router router, RequestId id, boolean cancels, FirstSend firstSent) {
    super(router);
    this.firstSent = firstSent;
    this.id = Objects.requireNonNull(id);
    this.cancels = cancels;
  }

  @Override
  int route(ClusterMap map) {
    return map.groupOf(id);
  }

  @Override
  dev.kore.proto.v1.Call.Builder request(CallOptions options) {
    var call = dev.kore.proto.v1.Call.newBuilder();
    call.setOptions(options.toBuilder().setChecksIdAge(true));
    return cancels ? call.setCancel(id.message) : call.setInspect(id.message);
  }

  @Override
  Receipt decode(CallResponse response) {
    if (response.hasAborted() && id.message.hasChosen()) {
      // With no time of the first send, any cancellation may have come too late.
      boolean mayBeForgotten =
          firstSent == null
              ? response.getAborted().hasCancelled()
              : firstSent.mayBePast(id.message.getChosen().getKeepMs());
      if (mayBeForgotten) {
        throw new UnknownOutcomeException(Reason.TOO_OLD, id, "");
      }
    }
    return BatchCall.outcome(response, dev.kore.proto.v1.Batch.getDefaultInstance(), id);
  }

  @Override
  boolean isRepeatable() {
    return true;
  }

  @Override
  RuntimeException report(RuntimeException failure) {
    if (failure instanceof NotAttemptedException refusal) {
      return new UnknownOutcomeException(
          refusal.isRetryable() ? Reason.TIMED_OUT : refusal.reason(),
          id,
          "the lookup was " + refusal.getMessage());
    }
    return failure;
  }
}
