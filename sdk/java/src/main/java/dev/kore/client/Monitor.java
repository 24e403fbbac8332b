package dev.kore.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * Times out calls, detects silent nodes, and refreshes the leaders in rounds whose rate does not
 * depend on how many calls wait. It sleeps while the client has nothing in flight.
 */
final class Monitor {
  /**
   * A node is suspected if a response is due and it sends nothing for this long. Its peers elect a
   * leader meanwhile.
   */
  static final long SILENCE_TIMEOUT = 400 * Time.MS;

  /** A review that is this late shows that the JVM paused, and may have unread responses. */
  static final long STALL_THRESHOLD = 100 * Time.MS;

  /** How often the calls in flight are checked. A call has no timer of its own. */
  private static final long REVIEW_PERIOD = 10 * Time.MS;

  /** When to check that a node that is not silent still leads. */
  private static final long OVERDUE_AFTER = 1000 * Time.MS;

  /** A connection that has a refresh in flight, and gives no byte for this long, is dead. */
  private static final long REFRESH_TIMEOUT = 2000 * Time.MS;

  /** Keeps an idle client from outliving every node that it knows. */
  private static final long IDLE_REFRESH_PERIOD = 30_000 * Time.MS;

  /** The round of the backoff at which refreshes start. */
  private static final int FIRST_ROUND = 2;

  private static final long BACKOFF_RESET_AFTER = 500 * Time.MS;

  private final Router router;
  private final Thread thread = Threads.create("monitor", this::run);
  private final AtomicBoolean isAsleep = new AtomicBoolean();

  // The router's lock guards the rest.
  final Set<Integer> requested = new HashSet<>();
  private int round;
  private long nextRound = Time.now() - BACKOFF_RESET_AFTER;

  /** When the last stall ended. Silence before it does not count against a node. */
  private long awakeSince;

  Monitor(Router router) {
    this.router = router;
  }

  void start() {
    thread.start();
  }

  void activate() {
    if (isAsleep.get() && isAsleep.getAndSet(false)) {
      LockSupport.unpark(thread);
    }
  }

  void request(int node) {
    requested.add(node);
    activate();
  }

  private void run() {
    long due = Time.now();
    while (true) {
      // The flag is set before the review, so that a call made after the review clears it.
      isAsleep.set(true);
      if (router.isClosed) {
        return;
      }
      if (!review(due)) {
        long end = Time.now() + IDLE_REFRESH_PERIOD;
        while (isAsleep.get() && Time.now() < end) {
          LockSupport.parkNanos(end - Time.now());
        }
      }
      isAsleep.set(false);
      due = Time.now() + REVIEW_PERIOD;
      while (Time.now() < due) {
        LockSupport.parkNanos(due - Time.now());
      }
    }
  }

  /** Checks every node and every call in flight. Returns whether there is more to watch. */
  private boolean review(long due) {
    synchronized (router) {
      long now = Time.now();
      if (now - due > STALL_THRESHOLD) {
        awakeSince = now;
      }
      boolean isBusy = router.wakeWaiters(now);
      for (Node node : router.nodes.values()) {
        long silentSince = node.dialingSince;
        if (node.pipeline != null) {
          silentSince = node.pipeline.review(copy -> check(node, copy, now));
          isBusy |= node.pipeline.hasCalls();
          if (hasLasted(node.refreshingSince, now, REFRESH_TIMEOUT)
              && hasLasted(node.pipeline.heardAt(), now, REFRESH_TIMEOUT)) {
            node.disconnect();
          }
        }
        if (hasLasted(silentSince, now, SILENCE_TIMEOUT)) {
          router.suspect(node.id);
        }
        isBusy |= node.dialingSince != 0 || node.refreshingSince != 0;
      }
      if (now - nextRound >= IDLE_REFRESH_PERIOD) {
        requested.addAll(router.nodes.keySet());
      }
      isBusy |= !requested.isEmpty();
      if (!requested.isEmpty() && now >= nextRound) {
        refreshRound(now);
      }
      return isBusy;
    }
  }

  private boolean hasLasted(long since, long now, long limit) {
    return since != 0 && now - Math.max(since, awakeSince) >= limit;
  }

  /** Returns why a copy should be given up, or null. Slowness alone is no reason. */
  private Reason check(Node sentTo, Pipeline.Copy copy, long now) {
    if (now >= copy.deadline()) {
      return Reason.TIMED_OUT;
    }
    if (copy.group() == ClusterMap.NO_GROUP) {
      return null;
    }
    Node leader = router.leader(copy.group());
    if (leader != null && leader != sentTo) {
      return Reason.INTERRUPTED;
    }
    if (leader == null || now - copy.due() >= OVERDUE_AFTER) {
      router.requestRefresh(copy.group());
    }
    return null;
  }

  /** Asks one healthy node for the leaders, and every requested suspect to see if it is back. */
  private void refreshRound(long now) {
    round = now > nextRound + BACKOFF_RESET_AFTER ? FIRST_ROUND : round + 1;
    nextRound = now + Time.backoff(round);
    // A random order breaks ties, so that not every client asks the same node first.
    var candidates = new ArrayList<>(requested);
    Collections.shuffle(candidates, ThreadLocalRandom.current());
    requested.clear();
    Node stalest = null;
    for (int id : candidates) {
      Node node = router.nodes.get(id);
      if (node != null && node.dialingSince == 0 && node.refreshingSince == 0) {
        if (node.isSuspect) {
          router.refresh(node);
        } else if (stalest == null || node.lastAsked < stalest.lastAsked) {
          stalest = node;
        }
      }
    }
    if (stalest != null) {
      router.refresh(stalest);
    }
    router.askSeedsIfLost();
    router.seekDetours(now);
    router.broadcast();
  }
}
