package dev.kore.client;

import dev.kore.proto.v1.CallOptions;
import dev.kore.proto.v1.LeaderUpdates;
import dev.kore.proto.v1.NotAttempted;
import java.util.ArrayList;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/** The share of its calls that each overloaded Raft group takes, as the highest ticket to pass. */
final class Shares {
  static final int WHOLE = 1000;

  /** Under overload a repeat waits this long first, so its caller cannot spin. */
  static final long REPEAT_PAUSE = 250 * Time.MS;

  /** A refused call gets this ticket, which passes no share. */
  static final int LAST_TICKET = WHOLE;

  /** Such a call is held for this long at a time. */
  static final long HOLD_PAUSE = 100 * Time.MS;

  /** An older call draws a new ticket each time, or an endless overload would starve it. */
  static final long HOLD_MAX = 5000 * Time.MS;

  private static final long LIFETIME = 500 * Time.MS;

  /** A group's overload has ended if its share has lapsed for this long. */
  private static final long BREAK = 3000 * Time.MS;

  /** A batch is so many times as likely to pass as a get, which would otherwise be wasted. */
  private static final int BATCH_ODDS = 3;

  /** A share, when its overload was first announced, and when it lapses. */
  record Share(int highest, long since, long until) {
    boolean isWhole() {
      return highest >= WHOLE;
    }
  }

  private static final Share NO_LIMIT = new Share(WHOLE, Long.MAX_VALUE, Long.MAX_VALUE);

  private final Map<Integer, Share> byGroup = new ConcurrentHashMap<>();

  /** When the last of them lapses. */
  private volatile long until = Long.MIN_VALUE;

  static int drawTicket(Call<?> call) {
    int odds = call instanceof BatchCall ? BATCH_ODDS : 1;
    return 1 + ThreadLocalRandom.current().nextInt((LAST_TICKET - 1) / odds);
  }

  static NotAttemptedException overloaded() {
    var busy = NotAttempted.Busy.newBuilder().setRetryAfterMs(100);
    return NotAttemptedException.from(NotAttempted.newBuilder().setBusy(busy).build());
  }

  void learn(LeaderUpdates updates) {
    int count = Math.min(updates.getOverloadedGroupsCount(), updates.getSharesCount());
    for (int i = 0; i < count; i++) {
      long now = Time.now();
      until = now + LIFETIME;
      Share last = byGroup.get(updates.getOverloadedGroups(i));
      long since = last != null && now < last.until + BREAK ? last.since : now;
      var share = new Share(Math.max(updates.getShares(i), 1), since, until);
      byGroup.put(updates.getOverloadedGroups(i), share);
    }
  }

  /**
   * Returns the lowest share among the groups of the call's home and keys, since the oldest of
   * their overloads. Only gets and batches are limited, and none that commits offsets or names a
   * built-in table.
   */
  Share of(long now, ClusterMap map, int home, Call<?> call) {
    if (now >= until) {
      return NO_LIMIT;
    }
    var request = call.request(CallOptions.getDefaultInstance());
    var batch = request.getBatch();
    var keys = new ArrayList<>(batch.getReadsList());
    if (request.hasGet()) {
      keys.add(request.getGet());
    } else if (!request.hasBatch() || batch.getOffsetCommitsCount() > 0) {
      return NO_LIMIT;
    }
    batch.getWritesList().forEach(it -> keys.add(it.getKey()));
    for (var condition : batch.getConditionsList()) {
      if (condition.hasKey()) {
        keys.add(condition.getKey().getKey());
      }
    }
    Share lowest = lower(NO_LIMIT, now, map, home);
    for (var key : keys) {
      if (key.getTable().startsWith("$")) {
        return NO_LIMIT;
      }
      lowest = lower(lowest, now, map, map.groupOf(key));
    }
    return lowest;
  }

  private Share lower(Share limit, long now, ClusterMap map, int partition) {
    Share known = byGroup.get(partition % map.raftGroups);
    if (known == null || now >= known.until || known.isWhole()) {
      return limit;
    }
    return new Share(
        Math.min(limit.highest, known.highest), Math.min(limit.since, known.since), known.until);
  }
}
