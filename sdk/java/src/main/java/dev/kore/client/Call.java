package dev.kore.client;

import dev.kore.proto.v1.CallOptions;
import dev.kore.proto.v1.CallResponse;
import dev.kore.proto.v1.NotAttempted;
import dev.kore.proto.v1.ReadResult;
import dev.kore.proto.v1.UnknownOutcome;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;

/**
 * One request across all its copies. Its steps run one after another, on whichever thread ends the
 * step before, and none of them blocks.
 *
 * <ul>
 *   <li>It has one copy in flight, and every copy is the same but for its options.
 *   <li>Once any copy may have run, only a final response settles it. Any other ending is unknown.
 * </ul>
 */
abstract class Call<T> implements Pipeline.Receiver {
  /** Completes a future on the thread that ends the call. */
  static final Executor DIRECT = Runnable::run;

  /**
   * How many retries after a leader change have no backoff. A batch can meet two transfers in a
   * row.
   */
  private static final int IMMEDIATE_RETRIES = 2;

  /** The longest that a node works on a request. */
  private static final long NODE_TIMEOUT_MS_MAX = 60_000;

  /**
   * Half of an undated ID's shortest time to keep, so that no copy of a call finds the ID
   * forgotten.
   */
  private static final long UNDATED_TIMEOUT_MAX = 300_000 * Time.MS;

  final Router router;

  /** The request ID that an unknown outcome names, or null. */
  volatile RequestId id;

  /** How long the node may delay the response on purpose. */
  long hold;

  long deadline;

  private final CompletableFuture<T> result = new CompletableFuture<>();
  private Executor executor;
  private long began;

  /**
   * When the last retry may start. A later one would probably turn "not attempted" into "unknown".
   */
  private long retryCutoff;

  private int copies;
  private int sentTo;
  private int sentFor;
  private int coordinator;
  private boolean needsHome;

  /** Exempts the call from the retry budget, because such a backlog is finite. */
  private boolean hasLostLeader;

  /** Set once any copy may have run. */
  private Reason unknown;

  private NotAttemptedException lastRefusal;

  /** Set if the call repeats one that has just failed. Each copy then needs a turn. */
  private boolean isRepeat;

  private boolean hasTurn;
  private long lastSent;

  /** Where the last copy was routed. */
  private int home;

  /** It is 0 until a share limits the call. */
  private int ticket;

  /** It is null unless the copy in flight is a get that the client confirms itself. */
  private Confirmation confirmation;

  Call(Router router) {
    this.router = router;
  }

  /**
   * Returns the group to send to, or throws a refusal. It runs for each copy, because the map may
   * change.
   */
  abstract int route(ClusterMap map);

  abstract dev.kore.proto.v1.Call.Builder request(CallOptions options);

  /** Returns the result of a response that is neither a refusal nor unknown, or throws. */
  abstract T decode(CallResponse response);

  /** Returns the group that should coordinate in place of the routed one, or {@code NO_GROUP}. */
  int coordinator(ClusterMap map, int home, long now) {
    return ClusterMap.NO_GROUP;
  }

  /**
   * A read's caller has no use for the knowledge that an earlier copy ran, and needs to know why
   * the last was invalid.
   */
  boolean isRepeatable() {
    return false;
  }

  boolean isGet() {
    return false;
  }

  /** Returns whether a node's {@link Reason#UNKNOWN_PARTITION} may only mean a stale map. */
  boolean namesPartitions() {
    return false;
  }

  /** Throws unless the map has the partitions that the request names, besides its route. */
  void checkPartitions(ClusterMap map) {}

  /** Returns whether a refusal for an unknown name is authoritative. */
  boolean isAboutNames() {
    return false;
  }

  /**
   * Returns whether {@link #renewId} may be called, after a refusal of an ID under which nothing
   * has run.
   */
  boolean mayRenewId() {
    return false;
  }

  void renewId() {}

  /** Stands for a get's key, or for a batch's keys and its first event if it writes no key. */
  long digest() {
    return RepeatPacer.NO_DIGEST;
  }

  /** Returns the failure as the caller should see it. */
  RuntimeException report(RuntimeException failure) {
    return failure;
  }

  /** Starts the call. Cancelling the future stops its retries. */
  final CompletableFuture<T> start(long timeout, Executor executor) {
    if (id != null && id.message.getChosen().getUndated()) {
      timeout = Math.min(timeout, UNDATED_TIMEOUT_MAX);
    }
    this.executor = executor;
    began = Time.now();
    deadline = began + timeout + hold;
    retryCutoff = deadline - (timeout + hold) / 8;
    router.budget.earn();
    isRepeat = router.repeats.recognize(began, this);
    attempt();
    return result;
  }

  /** Runs the call and waits for it. */
  final T await(long timeout) {
    return await(start(timeout, DIRECT), this);
  }

  /**
   * An interrupt ends the wait, but not a request that has been sent. So its outcome is unknown.
   */
  static <T> T await(CompletableFuture<T> future, Call<?> call) {
    try {
      return future.get();
    } catch (InterruptedException e) {
      future.cancel(false);
      Thread.currentThread().interrupt();
      throw new UnknownOutcomeException(
          Reason.INTERRUPTED, call == null ? null : call.id, "the thread was interrupted");
    } catch (ExecutionException e) {
      if (e.getCause() instanceof KoreException failure) {
        // The stack of a connection's thread would tell the caller nothing.
        failure.fillInStackTrace();
      }
      throw e.getCause() instanceof RuntimeException failure
          ? failure
          : new CompletionException(e.getCause());
    }
  }

  /** The failure for a success of the wrong kind, or of a kind that this version does not know. */
  final UnknownOutcomeException unexpected() {
    return new UnknownOutcomeException(
        Reason.INTERRUPTED, id, "the response was of an unexpected kind");
  }

  private void attempt() {
    long now = Time.now();
    if (now >= deadline || router.isClosed || result.isDone()) {
      giveUp();
      return;
    }
    ClusterMap map = router.map;
    int group;
    try {
      group = route(map);
      coordinator = needsHome ? ClusterMap.NO_GROUP : coordinator(map, group, now);
    } catch (NotAttemptedException refusal) {
      onInvalid(refusal, true);
      return;
    }
    home = group;
    if (!passesShare(now)) {
      return;
    }
    var options =
        CallOptions.newBuilder()
            .setDirect(true)
            .setTicket(ticket)
            .setTimeoutMs(
                (int)
                    Math.min(
                        Math.max((deadline - now) / 10 * 9 / Time.MS, 1), NODE_TIMEOUT_MS_MAX));
    if (coordinator != ClusterMap.NO_GROUP) {
      group = coordinator;
      options.setCoordinator(coordinator);
    }
    Node leader = router.leader(group);
    Pipeline pipeline = leader == null ? null : leader.pipeline;
    if (pipeline == null) {
      hasLostLeader |= leader == null;
      try {
        router.seek(group, deadline, this::attempt);
      } catch (NotAttemptedException refusal) {
        refuse(refusal);
      }
      return;
    }
    if (isRepeat && !hasTurn && !router.repeats.takeTurn()) {
      router.repeats.awaitTurn(deadline - now, this::onTurn);
      return;
    }
    hasTurn = false;
    lastSent = now;
    boolean isInvited = copies == 0 && pipeline.confirmer.hasSpareCapacity && isGet();
    confirmation = isInvited ? Confirmation.begin(router, leader, group, now, deadline) : null;
    options.setUnconfirmed(confirmation != null);
    copies++;
    sentTo = leader.id;
    sentFor = group;
    // Once the pipeline has accepted the copy, another thread may take the next step.
    Reason refused =
        pipeline.send(
            new Pipeline.Copy(this, group, now + hold, deadline), now, request(options.build()));
    if (refused == null) {
      router.monitor.activate();
    } else if (refused == Reason.TOO_LARGE) {
      refuse(NotAttemptedException.invalid(refused, "the request is over 16 MiB"));
    } else {
      onRefusal(NotAttemptedException.passing(refused, ""));
    }
  }

  /** If this returns false, the call has ended or will go on later. */
  private boolean passesShare(long now) {
    var share = router.shares.of(now, router.map, home, this);
    if (share.isWhole()) {
      return true;
    }
    if (unknown != null) {
      ticket = 1;
    } else if (ticket == 0) {
      ticket = Shares.drawTicket(this);
      if (isRepeat) {
        lastRefusal = Shares.overloaded();
        router.after(Math.min(Shares.REPEAT_PAUSE, deadline - now), this::attempt);
        return false;
      }
    }
    if (ticket <= share.highest()) {
      return true;
    }
    holdBack(share);
    return false;
  }

  /**
   * Pauses a call that overload has refused. It fails if it has no time left, or if the overload
   * had already outlasted its timeout when it began.
   */
  private void holdBack(Shares.Share share) {
    ticket = Time.now() - began < Shares.HOLD_MAX ? Shares.LAST_TICKET : 0;
    lastRefusal = Shares.overloaded();
    if (began - share.since() >= deadline - began
        || Time.now() + Shares.HOLD_PAUSE >= retryCutoff
        || router.isClosed) {
      giveUp();
    } else {
      router.after(Shares.HOLD_PAUSE, this::attempt);
    }
  }

  private void onTurn(boolean isGranted) {
    hasTurn = isGranted;
    if (!isGranted && lastRefusal == null) {
      lastRefusal = NotAttemptedException.passing(Reason.BUSY, "too many calls are repeated");
    }
    attempt();
  }

  @Override
  public final void onResponse(CallResponse response) {
    if (response.hasUnconfirmed() && confirmation != null) {
      var read = response.getUnconfirmed();
      confirmation.confirm(read, isConfirmed -> onVerdict(read.getRead(), isConfirmed));
    } else if (response.hasUnknown()) {
      onLost(reasonOf(response.getUnknown()));
    } else if (response.hasNotAttempted()) {
      onRefusal(response.getNotAttempted());
    } else if (response.getResponseCase() == CallResponse.ResponseCase.RESPONSE_NOT_SET) {
      onLost(Reason.TIMED_OUT);
    } else if (response.getGroup().hasError()) {
      var error = response.getGroup().getError();
      switch (error.getReasonCase()) {
        case NOT_ATTEMPTED -> onRefusal(error.getNotAttempted());
        case UNKNOWN_OUTCOME, REASON_NOT_SET -> onLost(Reason.INTERRUPTED);
        default -> refuse(NotAttemptedException.invalid(Reason.of(error.getReasonCase()), ""));
      }
    } else {
      router.repeats.noteServed(isRepeat, lastSent, deadline - began);
      T value;
      try {
        value = decode(response);
      } catch (RuntimeException failure) {
        fail(failure);
        return;
      }
      deliver(() -> result.complete(value));
    }
  }

  private void onVerdict(ReadResult read, boolean isConfirmed) {
    if (isConfirmed) {
      onResponse(CallResponse.newBuilder().setRead(read).build());
    } else {
      // The next copy leaves that to the leader, who may be another by now.
      router.requestRefresh(sentFor);
      attempt();
    }
  }

  static Reason reasonOf(UnknownOutcome outcome) {
    return switch (outcome) {
      case UNKNOWN_OUTCOME_INTERRUPTED -> Reason.INTERRUPTED;
      case UNKNOWN_OUTCOME_TOO_OLD -> Reason.TOO_OLD;
      default -> Reason.TIMED_OUT;
    };
  }

  @Override
  public final void onLost(Reason reason) {
    unknown = reason;
    if (reason == Reason.TOO_OLD) {
      router.requestRefresh(ClusterMap.CONTROL);
      giveUp();
    } else {
      retry(reason == Reason.INTERRUPTED, 0);
    }
  }

  private void onRefusal(NotAttempted refusal) {
    if (refusal.hasNotLeader()) {
      var hint = refusal.getNotLeader();
      int group = hint.hasPartition() ? hint.getPartition() : ClusterMap.CONTROL;
      if (coordinator != ClusterMap.NO_GROUP && group != coordinator) {
        needsHome = true;
      } else {
        router.redirect(sentTo, group, hint.getLeader());
      }
      // A stream may have more partitions in the node's map than in ours.
      if (group != sentFor && coordinator == ClusterMap.NO_GROUP) {
        router.requestRefreshFrom(sentTo);
      }
    }
    onRefusal(NotAttemptedException.from(refusal));
  }

  private void onRefusal(NotAttemptedException refusal) {
    var share = router.shares.of(Time.now(), router.map, home, this);
    if (!refusal.isRetryable()) {
      onInvalid(refusal, false);
    } else if (refusal.reason() == Reason.NOT_LEADER) {
      retry(true, 0);
    } else if (refusal.reason() == Reason.BUSY && unknown == null && !share.isWhole()) {
      holdBack(share);
    } else {
      lastRefusal = refusal;
      retry(false, Time.nanos(refusal.retryAfter()));
    }
  }

  /** A retry is free if it follows a leader change, which adds no load to an overloaded node. */
  private void retry(boolean isFree, long pause) {
    hasLostLeader |= isFree;
    if (!isFree || copies > IMMEDIATE_RETRIES) {
      pause += Time.backoff(copies - 1);
    }
    if (Time.now() + pause >= retryCutoff
        || router.isClosed
        || !(hasLostLeader || router.budget.spend())) {
      giveUp();
    } else {
      router.after(pause, this::attempt);
    }
  }

  /** Fails for a mistake in the request, unless it was only that of a stale map or a fast clock. */
  private void onInvalid(NotAttemptedException refusal, boolean isFromOwnMap) {
    Reason reason = refusal.reason();
    boolean isMissing =
        reason == Reason.UNKNOWN_TABLE
            || reason == Reason.UNKNOWN_STREAM
            || (isFromOwnMap || namesPartitions()) && reason == Reason.UNKNOWN_PARTITION;
    if (reason == Reason.ID_FROM_FUTURE) {
      correctClock(refusal);
    } else if (isMissing && !isAboutNames()) {
      Metadata.latestMap(router, deadline - Time.now())
          .whenComplete(
              (map, failure) -> {
                if (map == null) {
                  giveUp();
                } else {
                  checkName(refusal, isFromOwnMap, map);
                }
              });
    } else {
      refuse(refusal);
    }
  }

  private void correctClock(NotAttemptedException refusal) {
    router.clock.distrustWall();
    router.requestRefresh(ClusterMap.CONTROL);
    if (unknown != null || !mayRenewId()) {
      refuse(refusal);
      return;
    }
    long since = Time.now();
    lastRefusal = refusal;
    router.refreshUntil(
        () -> router.clock.hasReadingSince(since),
        deadline,
        () -> {
          renewId();
          attempt();
        });
  }

  /** A name is reported as unknown only if it is missing from a map that is as new as a barrier. */
  private void checkName(NotAttemptedException refusal, boolean isFromOwnMap, ClusterMap latest) {
    try {
      coordinator(latest, route(latest), Time.now());
      checkPartitions(latest);
    } catch (NotAttemptedException still) {
      refuse(still);
      return;
    }
    Set<String> names =
        refusal.reason() == Reason.UNKNOWN_TABLE ? latest.tables : latest.streams.keySet();
    if (isFromOwnMap
        || refusal.reason() == Reason.UNKNOWN_PARTITION
        || names.contains(refusal.detail)) {
      router.after(isFromOwnMap ? 0 : Time.backoff(copies - 1), this::attempt);
    } else {
      refuse(refusal);
    }
  }

  /** Ends a call that has run out of time, retries or interest. */
  private void giveUp() {
    // A lack of room lasts whatever the load, so its repeats would take every turn.
    var reason = lastRefusal == null || unknown != null ? unknown : lastRefusal.reason();
    if (reason != Reason.DISK_FULL && reason != Reason.NEAR_LIMIT) {
      router.repeats.noteFailure(digest());
    }
    if (unknown != null) {
      fail(new UnknownOutcomeException(router.isClosed ? Reason.CLOSED : unknown, id, ""));
    } else {
      fail(lastRefusal == null || router.isClosed ? router.unavailable() : lastRefusal);
    }
  }

  /** Fails with the refusal, unless an earlier copy may have run. */
  private void refuse(NotAttemptedException refusal) {
    boolean isCertain = unknown == null || isRepeatable();
    fail(
        isCertain
            ? refusal
            : new UnknownOutcomeException(unknown, id, "a later copy was " + refusal.getMessage()));
  }

  private void fail(RuntimeException failure) {
    deliver(() -> result.completeExceptionally(report(failure)));
  }

  private void deliver(Runnable completion) {
    try {
      executor.execute(completion);
    } catch (RejectedExecutionException e) {
      // A future must complete, even if the application has shut its executor down.
      completion.run();
    }
  }
}
