package dev.kore.client;

import dev.kore.proto.v1.CallResponse;
import dev.kore.proto.v1.ClusterDescription;
import dev.kore.proto.v1.LeaderUpdates;
import dev.kore.proto.v1.Leadership;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Caches the map and each Raft group's leader, and owns the pipelines. Any of its beliefs may be
 * stale. A wrong one costs a refusal or a wait, but never a wrong result.
 *
 * <p>Its lock is taken after a tail's, and before a pipeline's. A call to a healthy leader does not
 * take it.
 */
final class Router {
  private static final class Route {
    /** It is 0 if none is known. */
    volatile int leader;

    /** The highest in which a leader is known. */
    long term;
  }

  private static final long SEEDS_PERIOD = 1000 * Time.MS;

  private record Waiter(long deadline, Runnable wake) {}

  final Connection.Credentials credentials;

  /**
   * Runs retries, and other short tasks that never block. It outlives the client, to end its calls.
   */
  final ScheduledThreadPoolExecutor background =
      new ScheduledThreadPoolExecutor(1, task -> Threads.create("timer", task));

  final Monitor monitor = new Monitor(this);
  final ClusterClock clock = new ClusterClock();
  final HotHomes hotHomes = new HotHomes();
  final Shares shares = new Shares();
  final RetryBudget budget = new RetryBudget();
  final RepeatPacer repeats = new RepeatPacer(this);
  final Detours detours = new Detours(this);
  final Map<Integer, Node> nodes = new ConcurrentHashMap<>();
  volatile ClusterMap map;
  volatile boolean isClosed;

  /** The control group, and then each partition. */
  private volatile Route[] routes = {};

  private final List<Waiter> waiters = new ArrayList<>();

  /** The nodes that have refused the token since any node last accepted it. */
  private final Set<Integer> refusedBy = new HashSet<>();

  /** Why a node last could not be reached. It only explains errors. */
  private volatile Exception lastFailure;

  private final Supplier<Seeds.Reply> seeds;
  private long askSeedsAt;

  Router(Connection.Credentials credentials, Supplier<Seeds.Reply> seeds) {
    Seeds.Reply first = seeds.get();
    this.seeds = seeds;
    this.credentials = credentials;
    background.setKeepAliveTime(10, TimeUnit.SECONDS);
    background.allowCoreThreadTimeOut(true);
    setMap(new ClusterMap(first.description().getMap()));
    apply(first.description(), first.askedAt());
  }

  synchronized void close() {
    isClosed = true;
    nodes.values().forEach(Node::disconnect);
    monitor.activate();
    broadcast();
  }

  void after(long nanos, Runnable task) {
    background.schedule(task, nanos, TimeUnit.NANOSECONDS);
  }

  /** Returns null if the group's leader is unknown, retired or suspected. */
  Node leader(int group) {
    Route route = route(group);
    Node node = route == null ? null : nodes.get(route.leader);
    return node == null || node.isSuspect ? null : node;
  }

  private Route route(int group) {
    Route[] all = routes;
    return group >= ClusterMap.CONTROL && group + 1 < all.length ? all[group + 1] : null;
  }

  /**
   * Like {@link #leader}, but requests a refresh if there is none, and fails if the token has been
   * refused.
   */
  synchronized Node findLeader(int group) {
    Node leader = leader(group);
    if (leader == null) {
      requestRefresh(group);
      checkLogin();
    }
    return leader;
  }

  /**
   * Sets about finding and connecting to the group's leader. It wakes the caller when another look
   * is worthwhile.
   */
  synchronized void seek(int group, long deadline, Runnable wake) {
    Node leader = findLeader(group);
    if (isClosed || leader != null && leader.pipeline != null) {
      background.execute(wake);
      return;
    }
    if (leader != null) {
      dial(leader);
      checkLogin();
    }
    waiters.add(new Waiter(deadline, wake));
    monitor.activate();
  }

  /**
   * Refreshes until the condition holds, the deadline passes or the client closes, and then runs
   * the task.
   */
  synchronized void refreshUntil(BooleanSupplier holds, long deadline, Runnable task) {
    if (isClosed || holds.getAsBoolean() || Time.now() >= deadline) {
      background.execute(task);
    } else {
      requestRefresh(ClusterMap.CONTROL);
      waiters.add(new Waiter(deadline, () -> refreshUntil(holds, deadline, task)));
    }
  }

  /** It needs two refusals, because one node may be cut off and not know of a new token. */
  private void checkLogin() {
    if (refusedBy.size() >= Math.max(Math.min(nodes.size(), 2), 1)) {
      // A refresh will show if the token is valid after all.
      requestRefresh(ClusterMap.CONTROL);
      throw NotAttemptedException.unauthenticated();
    }
  }

  /**
   * Handles a node's response that it does not lead. Leaderships tend to move together, so it
   * refreshes too.
   */
  synchronized void redirect(int from, int group, int hint) {
    Route route = route(group);
    if (route != null && route.leader == from) {
      route.leader = hint == from ? 0 : hint;
      monitor.request(from);
      broadcast();
    }
  }

  synchronized void suspect(int id) {
    Node node = nodes.get(id);
    if (node != null && !node.isSuspect) {
      node.isSuspect = true;
      monitor.request(id);
      broadcast();
    }
  }

  /**
   * Returns a follower that is not suspected, or 0. The leader's preference spreads readers evenly.
   */
  int chooseFollower(int group, int leader, int preferred) {
    // The leader's preference may be a relay, which has no replica.
    if (preferred != leader && isHealthy(preferred)) {
      return preferred;
    }
    for (int id : map.replicas(group)) {
      if (id != leader && isHealthy(id)) {
        return id;
      }
    }
    return 0;
  }

  private boolean isHealthy(int id) {
    Node node = nodes.get(id);
    return node != null && !node.isSuspect;
  }

  /**
   * Makes the group's replicas candidates for the next round of refreshes, or all nodes if every
   * replica is suspected. A caller that still needs a refresh after that round asks again.
   */
  synchronized void requestRefresh(int group) {
    boolean isAnyHealthy = false;
    for (int id : map.replicas(group)) {
      Node node = nodes.get(id);
      if (node != null) {
        monitor.request(id);
        isAnyHealthy |= !node.isSuspect;
      }
    }
    // A leader that is leaving the group is no replica, and only its own response ends a suspicion.
    Route route = route(group);
    if (route != null && nodes.containsKey(route.leader)) {
      monitor.request(route.leader);
    }
    if (!isAnyHealthy) {
      nodes.keySet().forEach(monitor::request);
    }
  }

  synchronized void requestRefreshFrom(int node) {
    monitor.request(node);
  }

  /** Helps a client that reaches its seed, but not the addresses that the nodes advertise. */
  NotAttemptedException unavailable() {
    Exception last = lastFailure;
    return isClosed
        ? NotAttemptedException.closed()
        : NotAttemptedException.passing(
            Reason.UNAVAILABLE,
            "no leader responded in time"
                + (last == null ? "" : ", and the last connection failed: " + last));
  }

  synchronized void broadcast() {
    wakeWaiters(Long.MAX_VALUE);
  }

  /** Wakes the waiters whose deadlines are at or before this time. Returns whether any is left. */
  synchronized boolean wakeWaiters(long time) {
    waiters.stream().filter(it -> it.deadline <= time).forEach(it -> background.execute(it.wake));
    waiters.removeIf(it -> it.deadline <= time);
    return !waiters.isEmpty();
  }

  /** Asks the node to describe the cluster, unless it has been asked and not responded. */
  synchronized void refresh(Node node) {
    node.lastAsked = Time.now();
    if (node.pipeline == null) {
      // A new pipeline begins with a refresh.
      dial(node);
    } else if (node.refreshingSince == 0) {
      node.refreshingSince = node.lastAsked;
      node.pipeline.describe(map.version());
      monitor.activate();
    }
  }

  /** If every node of the map is suspected, a seed's name may lead to wherever they have gone. */
  synchronized void askSeedsIfLost() {
    if (Time.now() >= askSeedsAt && nodes.values().stream().allMatch(it -> it.isSuspect)) {
      askSeedsAt = Long.MAX_VALUE;
      Threads.start("seeds", this::askSeeds);
    }
  }

  private void askSeeds() {
    try {
      Seeds.Reply reply = seeds.get();
      synchronized (this) {
        apply(reply.description(), reply.askedAt());
        broadcast();
      }
    } catch (KoreException ignored) {
      // A later round of refreshes asks again.
    }
    synchronized (this) {
      askSeedsAt = Time.now() + SEEDS_PERIOD;
    }
  }

  private void dial(Node node) {
    if (node.connection == null && !isClosed) {
      var connection = new Connection();
      node.connection = connection;
      node.dialingSince = Time.now();
      monitor.activate();
      Threads.start("node-" + node.id, () -> serve(node, connection));
    }
  }

  synchronized void seekDetours(long now) {
    for (Route route : routes) {
      Node leader = nodes.get(route.leader);
      if (leader != null && leader.isSuspect) {
        detours.seek(leader, now);
      }
    }
  }

  /** Connects to the node, and reads its pipeline for as long as that lasts. */
  private void serve(Node node, Connection connection) {
    var pipeline = new Pipeline(connection, background);
    Exception failure = null;
    try {
      detours.open(connection, node.id);
      synchronized (this) {
        node.pipeline = pipeline;
        node.dialingSince = 0;
        refusedBy.clear();
        refresh(node);
        broadcast();
      }
      pipeline.run(() -> heard(node), response -> learn(node, response));
    } catch (IOException | RuntimeException e) {
      failure = e;
    } finally {
      synchronized (this) {
        node.isSuspect = true;
        node.pipeline = null;
        node.connection = null;
        node.dialingSince = node.refreshingSince = 0;
        lastFailure = failure;
        if (failure instanceof KoreException e && e.reason() == Reason.UNAUTHENTICATED) {
          refusedBy.add(node.id);
        }
        broadcast();
      }
      // The node is suspected by now, so the lost calls look for another.
      pipeline.close();
    }
  }

  private void heard(Node node) {
    if (node.isSuspect) {
      synchronized (this) {
        node.isSuspect = false;
        node.searchDue = 0;
        broadcast();
      }
    }
  }

  private void learn(Node from, CallResponse response) {
    if (!response.hasDescription() && !response.hasLeaderUpdates() && !response.hasMapVersion()) {
      return;
    }
    synchronized (this) {
      if (response.hasDescription()) {
        apply(response.getDescription(), from.refreshingSince);
        from.refreshingSince = 0;
        lastFailure = null;
      } else if (response.hasLeaderUpdates()) {
        apply(response.getLeaderUpdates());
      } else if (response.getMapVersion() > map.version()) {
        refresh(from);
      }
      broadcast();
    }
  }

  private static int groupOf(Leadership it) {
    return it.hasPartition() ? it.getPartition() : ClusterMap.CONTROL;
  }

  private void apply(LeaderUpdates updates) {
    hotHomes.learn(updates.getHotPartitionsList());
    shares.learn(updates);
    for (Leadership it : updates.getLeadersList()) {
      Route known = route(groupOf(it));
      if (known != null && it.hasLeader() && it.getTerm() > known.term) {
        known.leader = it.getLeader();
        known.term = it.getTerm();
        // A node that has just won an election is alive.
        Node node = nodes.get(it.getLeader());
        if (node != null) {
          node.isSuspect = false;
        }
      }
    }
  }

  private void apply(ClusterDescription description, long askedAt) {
    if (description.getCluster() != map.message.getCluster()) {
      return;
    }
    if (description.getMap().getVersion() > map.version()) {
      setMap(new ClusterMap(description.getMap()));
    }
    if (description.hasTimeMs()) {
      clock.observe(description.getTimeMs(), askedAt);
    }
    for (Leadership it : description.getLeadersList()) {
      Route known = route(groupOf(it));
      if (known == null) {
        continue;
      }
      // A follower's report counts only for a newer term, because it may not know that its leader
      // has
      // died. A node's report about itself counts unless a better candidate is known.
      boolean isOwnClaim = it.getLeader() == description.getNode() && leader(groupOf(it)) == null;
      if (it.hasLeader() && it.getTerm() > known.term || isOwnClaim) {
        known.leader = it.getLeader();
        known.term = it.getTerm();
      } else if (known.leader == description.getNode() && it.getTerm() == known.term) {
        known.leader = it.getLeader();
      }
    }
  }

  private void setMap(ClusterMap next) {
    Route[] grown =
        Arrays.copyOf(routes, Math.max(routes.length, next.message.getPartitionsCount() + 1));
    for (int i = routes.length; i < grown.length; i++) {
      grown[i] = new Route();
      grown[i].leader = next.replicas(i - 1).stream().findFirst().orElse(0);
    }
    map = next;
    next.addresses.keySet().forEach(id -> nodes.computeIfAbsent(id, Node::new));
    routes = grown;
    for (Node node : nodes.values()) {
      if (!next.addresses.containsKey(node.id)) {
        nodes.remove(node.id);
        node.disconnect();
      }
    }
  }
}
