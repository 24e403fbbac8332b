package dev.kore.client;

import dev.kore.proto.v1.Page;
import dev.kore.proto.v1.StreamInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Reads partitions of a stream as their events commit. It follows failovers, and resumes at exactly
 * the next offset. Order holds within a partition, and not between them.
 *
 * <p>One thread at a time may poll it. Any thread may close it, which ends a poll.
 */
public final class Tail implements AutoCloseable {
  private final Signal ready = new Signal();
  private final Subscriptions subscriptions;

  /** Ends the tail, because reading on would skip events. */
  private DamagedPageException damage;

  Tail(
      Router router,
      StreamInfo stream,
      Map<Integer, Start> from,
      boolean isWhole,
      boolean mayBeStale) {
    subscriptions = new Subscriptions(router, stream, from, ready, isWhole, mayBeStale);
  }

  /**
   * Returns the events that have arrived, as soon as there are any, or none after the timeout. An
   * outage only delays them.
   *
   * @throws NotAttemptedException if the tail cannot go on, as when its stream has been dropped.
   *     After a retryable one, open another tail
   * @throws DamagedPageException if a node sent damaged events
   */
  public List<StreamRecord> poll(Duration timeout) throws InterruptedException {
    Threads.checkInterrupt();
    long deadline = Time.now() + Time.nanos(timeout);
    var records = new ArrayList<StreamRecord>();
    do {
      if (damage != null) {
        throw damage;
      }
      try {
        for (Page page : subscriptions.take()) {
          Pages.decode(page, records);
        }
      } catch (DamagedPageException e) {
        damage = e;
        close();
      }
    } while (records.isEmpty() && ready.await(deadline));
    return records;
  }

  /** Ends the tail's connections. */
  @Override
  public void close() {
    subscriptions.close();
  }

  /** Replaces each {@link Start#END} with its offset, so that no later event can be missed. */
  static Map<Integer, Start> resolveEnds(
      Router router, StreamInfo stream, Map<Integer, Start> from, long timeout) {
    var ends = new HashMap<Integer, CompletableFuture<Long>>();
    from.forEach(
        (partition, start) -> {
          if (start == Start.END) {
            ends.put(
                partition,
                Query.endOffset(router, stream.getName(), partition).start(timeout, Call.DIRECT));
          }
        });
    var resolved = new HashMap<>(from);
    ends.forEach(
        (partition, end) -> resolved.put(partition, Start.atOffset(Call.await(end, null))));
    return resolved;
  }

  /** Turns starts into offsets, none past its end. A time is resolved by the first page. */
  static Map<Integer, Long> resolveOffsets(
      Router router, StreamInfo stream, Map<Integer, Start> from, long timeout)
      throws InterruptedException {
    long deadline = Time.now() + timeout;
    var offsets = new HashMap<Integer, Long>();
    var times = new HashMap<Integer, Start>();
    var ends = new HashMap<Integer, Start>();
    from.forEach(
        (partition, start) -> {
          if (start.isOffset() || start == Start.END) {
            ends.put(partition, Start.END);
          } else {
            times.put(partition, start);
          }
        });
    for (var end : resolveEnds(router, stream, ends, timeout).entrySet()) {
      Start start = from.get(end.getKey());
      long limit = end.getValue().value;
      offsets.put(end.getKey(), start.isOffset() ? Math.min(start.value, limit) : limit);
    }
    try (var tail = new Tail(router, stream, times, false, false)) {
      while (offsets.size() < from.size()) {
        if (Time.now() >= deadline || !tail.ready.await(deadline)) {
          throw router.unavailable();
        }
        tail.subscriptions
            .take()
            .forEach(page -> offsets.putIfAbsent(page.getPartition(), page.getFirstOffset()));
      }
    }
    return offsets;
  }
}
