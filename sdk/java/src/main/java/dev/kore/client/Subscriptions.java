package dev.kore.client;

import dev.kore.proto.v1.NotAttempted;
import dev.kore.proto.v1.Page;
import dev.kore.proto.v1.PartitionStop;
import dev.kore.proto.v1.Push;
import dev.kore.proto.v1.StreamInfo;
import dev.kore.proto.v1.TailRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps one reader's partitions subscribed to their leaders, or to the followers that the leaders
 * redirect them to, and queues their pages. Each subscription has a thread, and this object's lock
 * guards all state.
 *
 * <ul>
 *   <li>A page is accepted only from its partition's current subscription, and only if it begins
 *       where the previous page ended. So no failover can skip or repeat an event.
 *   <li>A silent leader may only be slow. It loses a partition only once another node leads it.
 * </ul>
 */
final class Subscriptions {
  /** How often partitions that lack a subscription are given one, and silence is looked for. */
  private static final long ASSIGN_PERIOD = 20 * Time.MS;

  /**
   * A subscription that has missed a keep-alive loses the partitions that have another leader
   * already.
   */
  private static final long QUIET_AFTER = 150 * Time.MS;

  /** When a silent connection is closed as dead. */
  private static final long DEAD_AFTER = 10_000 * Time.MS;

  /**
   * Partitions that move to a node get a new subscription, so as not to disturb the others. Beyond
   * this many, they are merged.
   */
  private static final int PER_NODE_MAX = 4;

  /** Bounds what is read ahead of the application, but for each subscription's last push. */
  private static final int QUEUED_BYTES_MAX = 1 << 20;

  /** About the memory of a page without its events. */
  private static final int PAGE_OVERHEAD_BYTES = 128;

  private record Server(int node, boolean isFollower) {}

  private static final class Cursor {
    int partition;
    Start next;
    Subscription subscription;

    /** The node to try next in place of the leader, or 0. */
    int follower;
  }

  private static final class Subscription {
    final Connection connection = new Connection();
    Server server;
    int partitions;
    boolean isSilent;

    /** When its thread began to wait for the node, or 0 while it waits for the application. */
    volatile long waitingSince = Time.now();
  }

  private final Router router;
  private final StreamInfo stream;
  private final Signal ready;

  /** Whether the partitions that the stream gains are read too. */
  private final boolean isWhole;

  private final Map<Integer, Cursor> cursors = new HashMap<>();
  private final Set<Subscription> open = new HashSet<>();
  private List<Page> queued = new ArrayList<>();
  private int queuedBytes;
  private NotAttemptedException failure;
  private boolean isCheckingName;

  /** The stream is from a map that the control group did not confirm, and has given no page yet. */
  private boolean mayBeStale;

  /** When the JVM's last pause ended. Silence before it does not count against a node. */
  private long awakeSince;

  /** It raises the signal whenever {@link #take} may have something new. */
  Subscriptions(
      Router router,
      StreamInfo stream,
      Map<Integer, Start> from,
      Signal ready,
      boolean isWhole,
      boolean mayBeStale) {
    this.mayBeStale = mayBeStale;
    this.isWhole = isWhole;
    this.router = router;
    this.stream = stream;
    this.ready = ready;
    from.forEach(this::add);
    schedule(0);
  }

  /**
   * Keeps the cursors and pages of some partitions, and starts the other partitions of {@code from}
   * anew. Returns false, and does nothing, if it has failed.
   */
  synchronized boolean update(Set<Integer> kept, Map<Integer, Start> from) {
    if (failure != null) {
      return false;
    }
    for (Cursor cursor : cursors.values()) {
      // A node cannot be told to stop one partition, so its others are subscribed again.
      if (!kept.contains(cursor.partition) && cursor.subscription != null) {
        drop(cursor.subscription);
      }
    }
    cursors.keySet().retainAll(kept);
    queued.removeIf(page -> !kept.contains(page.getPartition()));
    queuedBytes = queued.stream().mapToInt(Subscriptions::size).sum();
    notifyAll();
    from.forEach(this::add);
    return true;
  }

  private void add(int partition, Start start) {
    var cursor = new Cursor();
    cursor.partition = partition;
    cursor.next = start;
    cursors.putIfAbsent(partition, cursor);
  }

  private static int size(Page page) {
    return page.getBatches().size() + PAGE_OVERHEAD_BYTES;
  }

  /**
   * Returns all the queued pages, which may be none, or else throws the failure. A push may have
   * one event, so a reader that took only a few pushes for each of its commits could never catch
   * up.
   */
  synchronized List<Page> take() {
    if (queued.isEmpty()) {
      if (failure != null) {
        throw failure;
      }
      return List.of();
    }
    List<Page> pages = queued;
    queued = new ArrayList<>();
    queuedBytes = 0;
    notifyAll();
    if (failure != null) {
      ready.raise();
    }
    return pages;
  }

  synchronized void close() {
    queued.clear();
    end(NotAttemptedException.closed());
  }

  private void end(NotAttemptedException cause) {
    if (failure == null) {
      failure = cause;
    }
    List.copyOf(open).forEach(this::drop);
    ready.raise();
  }

  private void schedule(long delay) {
    long due = Time.now() + delay;
    router.after(delay, () -> tick(due));
  }

  private synchronized void tick(long due) {
    if (router.isClosed) {
      close();
    }
    if (failure != null) {
      return;
    }
    long now = Time.now();
    if (now - due > Monitor.STALL_THRESHOLD) {
      awakeSince = now;
    }
    try {
      checkSilence(now);
      assign(now);
      schedule(ASSIGN_PERIOD);
    } catch (NotAttemptedException refusal) {
      end(refusal);
    }
  }

  private long silence(Subscription subscription, long now) {
    long since = subscription.waitingSince;
    return since == 0 ? 0 : now - Math.max(since, awakeSince);
  }

  private void checkSilence(long now) {
    for (Subscription it : List.copyOf(open)) {
      long silence = silence(it, now);
      if (silence >= Monitor.SILENCE_TIMEOUT && !it.isSilent) {
        it.isSilent = true;
        router.suspect(it.server.node);
      }
      if (it.isSilent && it.server.isFollower || silence >= DEAD_AFTER) {
        drop(it);
      }
    }
  }

  private void assign(long now) {
    var arrivals = new HashMap<Server, List<Cursor>>();
    for (Cursor cursor : cursors.values()) {
      Subscription current = cursor.subscription;
      Server target = null;
      if (cursor.follower != 0) {
        target = new Server(cursor.follower, true);
        cursor.follower = 0;
      } else if (current == null || current.isSilent) {
        target = serverOf(router.findLeader(group(cursor)));
      } else if (!current.server.isFollower && silence(current, now) >= QUIET_AFTER) {
        target = serverOf(router.leader(group(cursor)));
      }
      if (target != null && (current == null || current.server.node != target.node)) {
        arrivals.computeIfAbsent(target, it -> new ArrayList<>()).add(cursor);
      }
    }
    // All are released first, so that no merge takes a partition that is moving elsewhere.
    arrivals.values().forEach(moving -> moving.forEach(this::release));
    arrivals.forEach(this::subscribe);
  }

  private static Server serverOf(Node leader) {
    return leader == null ? null : new Server(leader.id, false);
  }

  private void subscribe(Server target, List<Cursor> moving) {
    if (open.stream().filter(it -> it.server.equals(target)).count() >= PER_NODE_MAX) {
      for (Cursor cursor : cursors.values()) {
        if (cursor.subscription != null && cursor.subscription.server.equals(target)) {
          release(cursor);
          moving.add(cursor);
        }
      }
    }
    var subscription = new Subscription();
    subscription.server = target;
    subscription.partitions = moving.size();
    open.add(subscription);
    var request =
        TailRequest.newBuilder()
            .setStream(stream.getName())
            .setStreamId(stream.getId())
            .setDirect(true)
            .setFollowerRead(target.isFollower);
    for (Cursor cursor : moving) {
      cursor.subscription = subscription;
      request.addFrom(cursor.next.position(cursor.partition));
    }
    Threads.start("tail-" + stream.getName(), () -> listen(subscription, request.build()));
  }

  private void listen(Subscription subscription, TailRequest request) {
    Connection connection = subscription.connection;
    connection.onBytes = () -> subscription.waitingSince = Time.now();
    try {
      router.detours.open(connection, subscription.server.node);
      connection.send(Connection.TAIL, Connection.frame(request));
      while (receive(subscription, Push.parseFrom(connection.read()))) {
        subscription.waitingSince = Time.now();
      }
    } catch (IOException | InterruptedException | RuntimeException lost) {
      // Its partitions are subscribed again. If the token is at fault, the router finds that out.
    } finally {
      synchronized (this) {
        if (open.contains(subscription)) {
          router.suspect(subscription.server.node);
          drop(subscription);
        }
      }
    }
  }

  /** Queues a push's pages, and then waits while the queue is full. Returns whether to read on. */
  private synchronized boolean receive(Subscription from, Push push) throws InterruptedException {
    from.waitingSince = 0;
    from.isSilent = false;
    while (isWhole && cursors.size() < push.getPartitions()) {
      add(cursors.size(), Start.atOffset(0));
    }
    for (Page page : push.getPagesList()) {
      Cursor cursor = cursors.get(page.getPartition());
      if (cursor == null || cursor.subscription != from) {
        continue;
      }
      if (cursor.next.isOffset() && cursor.next.value != page.getFirstOffset()
          || page.getNextOffset() < page.getFirstOffset()) {
        drop(from);
      } else {
        cursor.next = Start.atOffset(page.getNextOffset());
        mayBeStale = false;
        queued.add(page);
        queuedBytes += size(page);
      }
    }
    if (!queued.isEmpty()) {
      ready.raise();
    }
    push.getStopsList().forEach(stop -> stop(from, stop));
    while (queuedBytes >= QUEUED_BYTES_MAX && open.contains(from)) {
      wait();
    }
    return open.contains(from);
  }

  private void stop(Subscription from, PartitionStop stop) {
    Cursor cursor = cursors.get(stop.getPartition());
    if (cursor == null || cursor.subscription != from) {
      return;
    }
    release(cursor);
    NotAttempted reason = stop.getReason();
    if (reason.hasBusy() && !from.server.isFollower) {
      cursor.follower =
          router.chooseFollower(group(cursor), from.server.node, stop.getPreferredFollower());
    } else if (reason.hasNotLeader()) {
      router.redirect(from.server.node, group(cursor), reason.getNotLeader().getLeader());
    } else if (reason.getInvalid().hasUnknownStream()) {
      checkName();
    } else if (reason.hasInvalid() && !reason.getInvalid().hasUnknownPartition()) {
      // A node's map may not have a new partition yet, so that is no reason to end.
      end(NotAttemptedException.from(reason));
    }
  }

  /** Either the stream has been dropped, or a node's map does not have it yet. */
  private void checkName() {
    if (isCheckingName) {
      return;
    }
    isCheckingName = true;
    Metadata.latestMap(router, DEAD_AFTER)
        .whenComplete(
            (map, unavailable) -> {
              synchronized (this) {
                isCheckingName = false;
                StreamInfo latest = map == null ? stream : map.streams.get(stream.getName());
                if (mayBeStale && latest != null && latest.getId() != stream.getId()) {
                  // The name may have been another stream's since before the tail was opened.
                  end(
                      NotAttemptedException.passing(
                          Reason.UNAVAILABLE, "the tail was opened by a stale map"));
                } else if (latest == null || latest.getId() != stream.getId()) {
                  end(NotAttemptedException.invalid(Reason.UNKNOWN_STREAM, stream.getName()));
                }
              }
            });
  }

  /** Takes a partition from its subscription, and ends a subscription that has no other. */
  private void release(Cursor cursor) {
    Subscription subscription = cursor.subscription;
    cursor.subscription = null;
    if (subscription != null && --subscription.partitions == 0) {
      subscription.connection.close();
      open.remove(subscription);
      notifyAll();
    }
  }

  private void drop(Subscription subscription) {
    cursors.values().stream().filter(it -> it.subscription == subscription).forEach(this::release);
  }

  private int group(Cursor cursor) {
    return (stream.getFirst() + cursor.partition) % router.map.partitions;
  }
}
