package dev.kore.client;

import dev.kore.proto.v1.ClientInfo;
import dev.kore.proto.v1.EventRetry;
import dev.kore.proto.v1.GroupHeartbeat;
import dev.kore.proto.v1.GroupRequest;
import dev.kore.proto.v1.GroupResponse;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;

/**
 * Sends the heartbeats that keep a consumer in its group, whatever the application is doing. A
 * member that has been removed joins again at its next poll, with a new ID that fences the old.
 */
final class Session {
  static final long RETRY_DELAY_MS = 50;

  /** The longest that a coordinator delays a heartbeat's response. */
  private static final long HOLD_MAX = 1000 * Time.MS;

  /**
   * A member's ID and its assignment.
   *
   * @param partitions the generation in which each partition was assigned
   */
  record Membership(String member, int generation, Map<Integer, Integer> partitions) {
    static Membership fresh() {
      return new Membership(HexFormat.of().toHexDigits(BatchCall.random()), 0, Map.of());
    }
  }

  private final Router router;
  private final GroupConfig config;
  private final long timeout;
  private final Signal changed;
  private final Thread thread = Threads.create("heartbeat", this::run);

  volatile Membership latest = Membership.fresh();

  /** Set once the session has ended for a reason that a retry cannot fix. */
  volatile KoreException failure;

  /** The latest membership that the consumer has applied. */
  private Membership acked = latest;

  private CompletableFuture<GroupResponse> inFlight;

  /** When the last poll ended, or 0 during a poll. */
  volatile long idleSince;

  /** The events that a processor is retrying, which each heartbeat reports. */
  volatile Map<Integer, EventRetry> retries = Map.of();

  /**
   * The longest time between two polls. After a removal the member asks for a release timeout that
   * covers it, or slow members would remove each other in turn.
   */
  private volatile long longestIdle;

  // Only the thread that sends the heartbeats uses the rest.
  private int streamId;
  private boolean wasRemoved;
  private int releaseMsMax;

  /** The only member whose instance this one may take. */
  private String replaces = "";

  Session(Router router, GroupConfig config, long timeout, Signal changed) {
    this.router = router;
    this.config = config;
    this.timeout = timeout;
    this.changed = changed;
    releaseMsMax = millis(config.releaseTimeout);
  }

  void beginPoll() {
    longestIdle = Math.max(longestIdle, idleSince == 0 ? 0 : Time.now() - idleSince);
    idleSince = 0;
  }

  void join(int streamId) {
    this.streamId = streamId;
    while (latest.generation == 0) {
      latest = heartbeat(latest);
    }
    idleSince = Time.now();
    thread.start();
  }

  void stop() {
    thread.interrupt();
  }

  /** Lets the coordinator give away the partitions that are not in the membership. */
  synchronized void acknowledge(Membership applied) {
    acked = applied;
    // The next heartbeat carries the acknowledgement, and need not wait for this one's long poll.
    inFlight.cancel(false);
    notifyAll();
  }

  /** After a removal, waits until the application polls. */
  private synchronized void awaitPoll() throws InterruptedException {
    while (!acked.member.equals(latest.member) && !router.isClosed) {
      wait(HOLD_MAX / Time.MS);
    }
  }

  private void run() {
    try {
      while (failure == null && !Thread.currentThread().isInterrupted()) {
        awaitPoll();
        if (!beat()) {
          Thread.sleep(RETRY_DELAY_MS);
        }
      }
    } catch (InterruptedException stopped) {
      // The consumer has been closed.
    }
  }

  /** Returns whether the next heartbeat may follow at once. */
  private boolean beat() {
    Membership known = latest;
    try {
      Membership next = heartbeat(known);
      if (next.generation <= known.generation) {
        // An older assignment comes from a coordinator that has lost its leadership.
        return next.generation == known.generation;
      }
      latest = next;
    } catch (CancellationException acknowledged) {
      return true;
    } catch (KoreException e) {
      if (e.isRetryable()) {
        return false;
      }
      if (e.reason() == Reason.UNKNOWN_MEMBER) {
        replaces = known.member;
        wasRemoved = true;
        releaseMsMax = millis(Duration.ofMillis(10L * releaseMsMax));
        latest = Membership.fresh();
      } else {
        failure = e;
      }
    }
    changed.raise();
    return true;
  }

  private Membership heartbeat(Membership known) {
    int neededMs = Math.min(millis(Duration.ofNanos(2 * longestIdle)), releaseMsMax);
    var heartbeat =
        GroupHeartbeat.newBuilder()
            .setMember(known.member)
            .setClient(
                ClientInfo.newBuilder()
                    .setId(config.name)
                    .setHost(Objects.requireNonNullElse(System.getenv("HOSTNAME"), "")))
            .setStream(config.stream)
            .addAllPartitions(config.partitions)
            .setSessionTimeoutMs(millis(config.sessionTimeout))
            .setReleaseTimeoutMs(Math.max(millis(config.releaseTimeout), neededMs))
            .setKnownGeneration(known.generation)
            .putAllRetries(retries)
            .setReplaces(replaces)
            .setIsRejoin(wasRemoved);
    long since = idleSince;
    if (since != 0) {
      heartbeat.setIdleMs(millis(Duration.ofNanos(Time.now() - since)));
    }
    if (known.generation == 0) {
      heartbeat.setStreamId(streamId).setStart(config.start.position(0));
    }
    if (config.instance != null) {
      heartbeat.setInstance(config.instance);
    }
    CompletableFuture<GroupResponse> response;
    synchronized (this) {
      heartbeat.setAckedGeneration(acked.member.equals(known.member) ? acked.generation : 0);
      var call =
          Query.group(
              router,
              GroupRequest.newBuilder().setGroup(config.group).setHeartbeat(heartbeat),
              GroupResponse.ResponseCase.ASSIGNED);
      call.hold = Math.min(Time.nanos(config.sessionTimeout) / 4, HOLD_MAX);
      response = inFlight = call.start(timeout, Call.DIRECT);
    }
    var assigned = Call.await(response, null).getAssigned();
    if (!assigned.getInstanceHolder().isEmpty()) {
      replaces = assigned.getInstanceHolder();
    }
    return new Membership(known.member, assigned.getGeneration(), assigned.getPartitionsMap());
  }

  private static int millis(Duration duration) {
    return (int) Math.min(Time.nanos(duration) / Time.MS, Integer.MAX_VALUE);
  }
}
