package dev.kore.client;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tracks the partitions that have said that they are the home of very many batches, and sends those
 * batches to another participant's leader. The outcome is the same either way.
 */
final class HotHomes {
  /** After this, one batch goes to the home, whose response shows whether it is still hot. */
  private static final long RENEW_AFTER = 5000 * Time.MS;

  /** Meanwhile the others use remote coordinators for this long, which outlasts a failover. */
  private static final long RENEWAL_TIMEOUT = 3000 * Time.MS;

  private record Hint(long until, boolean isRenewing) {}

  private final Map<Integer, Hint> hints = new ConcurrentHashMap<>();

  void learn(List<Integer> partitions) {
    partitions.forEach(it -> hints.put(it, new Hint(Time.now() + RENEW_AFTER, false)));
  }

  /**
   * Returns the partition whose leader should coordinate the batch, or {@code NO_GROUP} for its
   * home. A retry gets the same one, unless that is the one which was {@code busy}.
   */
  int coordinator(ClusterMap map, int home, int busy, dev.kore.proto.v1.Batch batch, long now) {
    Hint hint = hints.get(home);
    if (hint == null || batch.getReadsCount() > 0) {
      return ClusterMap.NO_GROUP;
    }
    if (now >= hint.until) {
      if (hint.isRenewing) {
        hints.remove(home, hint);
      } else {
        hints.replace(home, hint, new Hint(now + RENEWAL_TIMEOUT, true));
      }
      return ClusterMap.NO_GROUP;
    }
    for (int i = 1; i < batch.getEventsCount(); i++) {
      if (map.groupOf(batch.getEvents(i)) != home) {
        return ClusterMap.NO_GROUP;
      }
    }
    int onlyChoice = ClusterMap.NO_GROUP;
    for (int i = batch.getWritesCount() - 1; i >= 0; i--) {
      int group = map.groupOf(batch.getWrites(i).getKey());
      if (!hints.containsKey(group)) {
        if (group != busy) {
          return group;
        }
        onlyChoice = group;
      }
    }
    return onlyChoice;
  }
}
