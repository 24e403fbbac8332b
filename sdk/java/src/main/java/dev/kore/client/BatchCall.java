package dev.kore.client;

import dev.kore.proto.v1.Append;
import dev.kore.proto.v1.CallOptions;
import dev.kore.proto.v1.CallResponse;
import dev.kore.proto.v1.OffsetCommit;
import java.security.SecureRandom;
import java.util.SplittableRandom;

/** Commits a batch. Every copy has the same request ID, unless no copy has run under it. */
final class BatchCall extends Call<Receipt> {
  /** The most parts and headers that a node decodes. More would close the connection. */
  private static final int ELEMENTS_MAX = 270_336;

  /** The default seeds come from the clock, so two processes could generate the same IDs. */
  private static final SecureRandom SEEDS = new SecureRandom();

  private static final ThreadLocal<SplittableRandom> RANDOM =
      ThreadLocal.withInitial(() -> new SplittableRandom(SEEDS.nextLong()));

  private dev.kore.proto.v1.Batch batch;
  private boolean mayRenewId;

  BatchCall(Router router, dev.kore.proto.v1.Batch batch) {
    super(router);
    this.batch = batch;
    if (batch.hasId()) {
      id = new RequestId(batch.getId());
    } else if (batch.getWritesCount() + batch.getEventsCount() + batch.getOffsetCommitsCount()
        > 0) {
      renewId();
      mayRenewId = true;
    }
  }

  static long random() {
    return RANDOM.get().nextLong();
  }

  static RequestId generateId(Router router, dev.kore.proto.v1.Batch batch) {
    int home;
    try {
      home = router.map.home(batch);
    } catch (NotAttemptedException notKnownYet) {
      // Any partition can remember the ID. The home is only the cheapest.
      home = 0;
    }
    return RequestId.generated(router.clock.idTimeMs(), home, random());
  }

  /** Returns the receipt in a response, or throws what the response means. */
  static Receipt outcome(CallResponse response, dev.kore.proto.v1.Batch batch, RequestId id) {
    return switch (response.getResponseCase()) {
      case COMMITTED -> Receipt.from(response.getCommitted(), id, response.getReplayed());
      case ABORTED ->
          throw AbortedException.from(response.getAborted(), batch, response.getReplayed());
      case NO_OUTCOME -> throw new UnknownOutcomeException(Reason.NO_OUTCOME, id, "");
      default ->
          throw new UnknownOutcomeException(
              Reason.INTERRUPTED, id, "the response was of an unexpected kind");
    };
  }

  @Override
  boolean mayRenewId() {
    return mayRenewId;
  }

  @Override
  void renewId() {
    mayRenewId = false;
    id = generateId(router, batch);
    batch = batch.toBuilder().setId(id.message).build();
  }

  @Override
  long digest() {
    long digest = batch.getReadsList().hashCode();
    for (var write : batch.getWritesList()) {
      digest = digest * 31 + write.getKey().hashCode();
    }
    if (batch.getWritesCount() == 0 && batch.getEventsCount() > 0) {
      var first = batch.getEvents(0);
      digest = digest * 31 + first.getStream().hashCode();
      digest = digest * 31 + first.getEvent().getKey().hashCode();
      digest = digest * 31 + first.getEvent().getValue().hashCode();
    }
    return digest;
  }

  @Override
  int route(ClusterMap map) {
    int count = batch.getConditionsCount() + batch.getReadsCount() + batch.getWritesCount() + 2;
    for (Append append : batch.getEventsList()) {
      count += 2 + append.getEvent().getHeadersCount();
    }
    for (OffsetCommit commit : batch.getOffsetCommitsList()) {
      count += commit.getPartitionsCount();
    }
    if (count > ELEMENTS_MAX) {
      throw NotAttemptedException.invalid(
          Reason.TOO_LARGE, "the batch has about " + count + " parts and headers");
    }
    try {
      return map.home(batch);
    } catch (NotAttemptedException unknownStream) {
      if (id == null) {
        throw unknownStream;
      }
      // It may be the retry of a batch that committed before a drop.
      return map.groupOf(id);
    }
  }

  @Override
  boolean namesPartitions() {
    return true;
  }

  @Override
  void checkPartitions(ClusterMap map) {
    batch.getEventsList().forEach(map::groupOf);
    for (var condition : batch.getConditionsList()) {
      if (condition.hasNextOffset()) {
        var next = condition.getNextOffset();
        map.groupOf(map.stream(next.getStream()), next.getPartition());
      }
    }
    for (OffsetCommit commit : batch.getOffsetCommitsList()) {
      var stream = map.stream(commit.getStream());
      commit.getPartitionsList().forEach(it -> map.groupOf(stream, it.getPartition()));
    }
    if (id != null) {
      map.groupOf(id);
    }
  }

  @Override
  int coordinator(ClusterMap map, int home, long now) {
    try {
      return router.hotHomes.coordinator(map, home, batch, now);
    } catch (NotAttemptedException unknownStream) {
      // Only a node may refuse the batch, because it looks the ID up first.
      return ClusterMap.NO_GROUP;
    }
  }

  @Override
  dev.kore.proto.v1.Call.Builder request(CallOptions options) {
    return dev.kore.proto.v1.Call.newBuilder().setOptions(options).setBatch(batch);
  }

  @Override
  Receipt decode(CallResponse response) {
    Receipt receipt = outcome(response, batch, id);
    // An operator may have freed the values in a stored outcome.
    boolean areReadsFreed = receipt.replayed() && receipt.reads().isEmpty();
    if ((receipt.reads().size() != batch.getReadsCount() && !areReadsFreed)
        || receipt.writes().size() != batch.getWritesCount()
        || receipt.events().size() != batch.getEventsCount()) {
      throw unexpected();
    }
    return receipt;
  }
}
