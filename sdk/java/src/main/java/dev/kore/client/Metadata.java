package dev.kore.client;

import dev.kore.proto.v1.AlterClusterRequest;
import dev.kore.proto.v1.CallOptions;
import dev.kore.proto.v1.CallResponse;
import dev.kore.proto.v1.StreamInfo;
import dev.kore.proto.v1.Unit;
import java.util.concurrent.CompletableFuture;

/** One change of the cluster's metadata. Its result is the version of the map that has it. */
final class Metadata extends Call<Long> {
  /** Stands for all of a stream's partitions, which no cached map is sure to have. */
  static final int EVERY_PARTITION = Integer.MAX_VALUE;

  private final AlterClusterRequest.Builder change;

  private Metadata(Router router, AlterClusterRequest.Builder change) {
    super(router);
    this.change = change.setChangeId(BatchCall.random() | 1);
  }

  /**
   * Makes a change, and waits briefly for the map that has it. A later call refreshes a stale map
   * again.
   */
  static void change(Router router, AlterClusterRequest.Builder change, long timeout) {
    // With the version from before its first send, no retry is applied again.
    change.setMapVersion(barrier(router).await(timeout));
    long version = new Metadata(router, change).await(timeout);
    await(
        awaitMap(router, version, Time.now() + Monitor.SILENCE_TIMEOUT).exceptionally(late -> null),
        null);
  }

  private static Metadata barrier(Router router) {
    return new Metadata(
        router, AlterClusterRequest.newBuilder().setBarrier(Unit.getDefaultInstance()));
  }

  /** Returns a map that has every change that was made before the call. */
  static CompletableFuture<ClusterMap> latestMap(Router router, long timeout) {
    var barrier = barrier(router);
    return barrier
        .start(timeout, DIRECT)
        .thenCompose(version -> awaitMap(router, version, barrier.deadline));
  }

  /**
   * Looks a stream up in the latest map, because a cached one could have a stream that has been
   * dropped and created again. The cached map serves while the control group has no quorum.
   */
  static StreamInfo stream(Router router, String name, long timeout) {
    return stream(router, name, 0, timeout).info();
  }

  /** A stream may be stale if it is from a map that the control group did not confirm. */
  record Found(StreamInfo info, boolean mayBeStale) {}

  /** The same, but the cached map serves only if it has this partition. */
  static Found stream(Router router, String name, int partition, long timeout) {
    StreamInfo cached = router.map.streams.get(name);
    if (cached != null && partition >= cached.getPartitions()) {
      cached = null;
    }
    ClusterMap latest;
    try {
      latest =
          await(
              latestMap(
                  router, cached == null ? timeout : Math.min(timeout, Monitor.SILENCE_TIMEOUT)),
              null);
    } catch (KoreException e) {
      if (cached == null || !e.isRetryable()) {
        throw e;
      }
      return new Found(cached, true);
    }
    return new Found(latest.stream(name), false);
  }

  private static CompletableFuture<ClusterMap> awaitMap(
      Router router, long version, long deadline) {
    var found = new CompletableFuture<ClusterMap>();
    router.refreshUntil(
        () -> router.map.version() >= version,
        deadline,
        () -> {
          if (router.map.version() >= version) {
            found.complete(router.map);
          } else {
            found.completeExceptionally(router.unavailable());
          }
        });
    return found;
  }

  @Override
  int route(ClusterMap map) {
    return ClusterMap.CONTROL;
  }

  @Override
  dev.kore.proto.v1.Call.Builder request(CallOptions options) {
    return dev.kore.proto.v1.Call.newBuilder().setAlterCluster(change.setOptions(options));
  }

  @Override
  Long decode(CallResponse response) {
    if (!response.hasMapVersion()) {
      throw unexpected();
    }
    return response.getMapVersion();
  }

  @Override
  boolean isAboutNames() {
    return true;
  }
}
