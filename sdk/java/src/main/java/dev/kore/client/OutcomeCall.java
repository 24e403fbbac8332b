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

  OutcomeCall(Router router, RequestId id, boolean cancels) {
    super(router);
    this.id = Objects.requireNonNull(id);
    this.cancels = cancels;
  }

  @Override
  int route(ClusterMap map) {
    return map.groupOf(id);
  }

  @Override
  dev.kore.proto.v1.Call.Builder request(CallOptions options) {
    var call = dev.kore.proto.v1.Call.newBuilder().setOptions(options);
    return cancels ? call.setCancel(id.message) : call.setInspect(id.message);
  }

  @Override
  Receipt decode(CallResponse response) {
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
