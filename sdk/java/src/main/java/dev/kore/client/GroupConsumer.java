package dev.kore.client;

import dev.kore.proto.v1.GroupRequest;
import dev.kore.proto.v1.GroupResponse;
import dev.kore.proto.v1.Page;
import dev.kore.proto.v1.PartitionCommit;
import dev.kore.proto.v1.StreamInfo;
import dev.kore.proto.v1.StreamPartitionRef;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * One member of a consumer group. It is not safe for concurrent use. To end a poll early, interrupt
 * its thread.
 *
 * <p>Its partitions change only inside {@link #poll}. So between polls the application can commit
 * what it was given, and no other member gets the same events.
 */
public final class GroupConsumer implements AutoCloseable {
  private final Router router;
  private final GroupConfig config;
  private final StreamInfo stream;
  private final long timeout;

  /** Is raised by a new assignment, by fetched offsets and by pages. */
  private final Signal ready = new Signal();

  final Session session;
  private final Committer committer;

  final OwnedPartitions owned = new OwnedPartitions();
  private Session.Membership applied;
  private boolean isClosed;

  /** Reads the initialized partitions, if there are any. */
  private Subscriptions subscriptions;

  /**
   * What has been read. The first {@link #delivered} of it have been polled, and any damage comes
   * after it.
   */
  private final List<StreamRecord> buffered = new ArrayList<>();

  /**
   * Where the pages of {@link #buffered} end. That is past a partition's last record if compaction
   * has removed the rest.
   */
  private final Map<Integer, Long> ends = new HashMap<>();

  private int delivered;
  private DamagedPageException damage;

  /** Gets the committed offsets of the other partitions. */
  private CompletableFuture<Map<Integer, Long>> starts;

  GroupConsumer(Router router, GroupConfig config, long timeout) {
    this.router = router;
    this.config = config;
    this.timeout = timeout;
    session = new Session(router, config, timeout, ready);
    committer = new Committer(router, config, timeout, session);
    stream = join();
    committer.start();
    apply(session.latest);
  }

  /** Joins the group, and returns the stream that the member reads. */
  private StreamInfo join() {
    StreamInfo found = Metadata.stream(router, config.stream, timeout);
    try {
      session.join(found.getId());
    } catch (NotAttemptedException e) {
      if (e.reason() != Reason.STREAM_REPLACED) {
        throw e;
      }
      // The control group did not answer, and the map that served instead was stale.
      found = Metadata.stream(router, config.stream, Metadata.EVERY_PARTITION, timeout).info();
      session.join(found.getId());
    }
    return found;
  }

  private void takeStartOffsets() {
    if (starts != null && starts.isDone()) {
      try {
        owned.initialize(Call.await(starts, null));
      } finally {
        restartReading();
      }
    }
  }

  private void awaitStartOffsets() {
    long deadline = Time.now() + timeout;
    try {
      for (takeStartOffsets(); starts != null; takeStartOffsets()) {
        if (Time.now() >= deadline || !ready.await(deadline)) {
          throw router.unavailable();
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw NotAttemptedException.passing(Reason.UNAVAILABLE, "the thread was interrupted");
    }
  }

  /**
   * Returns the next events, those of each partition in order, as soon as there are any, or none
   * after the timeout. An outage only delays them.
   *
   * @throws NotAttemptedException if the member cannot go on, as when another process has its
   *     instance
   * @throws DamagedPageException if a node sent damaged events
   */
  public List<StreamRecord> poll(Duration timeout) throws InterruptedException {
    Threads.checkInterrupt();
    session.beginPoll();
    try {
      return pollUntil(Time.now() + Time.nanos(timeout));
    } finally {
      session.idleSince = Time.now();
    }
  }

  private List<StreamRecord> pollUntil(long deadline) throws InterruptedException {
    checkOpen();
    finishPolled();
    do {
      checkOpen();
      if (session.failure != null) {
        throw session.failure;
      }
      // A new assignment comes before any event, or a busy member would never release a partition.
      if (session.latest != applied) {
        apply(session.latest);
      }
      if (delivered == buffered.size()) {
        fill();
      }
      if (delivered < buffered.size()) {
        return deliver();
      }
    } while (ready.await(deadline));
    return List.of();
  }

  /**
   * Commits the batch together with the offsets of everything that has been polled, which gives
   * exactly-once processing.
   *
   * <p>After any exception, the next poll goes back to the group's committed offsets. So exactly
   * the events that did not take effect are delivered again, here or to another member. {@link
   * Reason#FENCED} and {@link Reason#OFFSET_MOVED} are ordinary after a rebalance or a failover:
   * just poll again.
   */
  public Receipt commit(Batch batch) {
    checkOpen();
    if (owned.uncommitted.isEmpty() && batch.message().getSerializedSize() == 0) {
      return Receipt.from(dev.kore.proto.v1.Receipt.getDefaultInstance(), null, false);
    }
    owned.beginCommit();
    Receipt receipt = commit(batch, owned.uncommitted.values());
    owned.markCommitted();
    return receipt;
  }

  Receipt commit(Batch batch, Collection<PartitionCommit> commits) {
    var whole = batch.message().toBuilder();
    if (!commits.isEmpty()) {
      whole.addOffsetCommits(config.offsetCommit(member(), commits));
    }
    return new BatchCall(router, whole.build()).await(timeout);
  }

  /**
   * Commits the offsets of everything that has been polled, for at-least-once processing. It leaves
   * out the events of a {@link #commit} that has failed.
   *
   * <p>If it fails, the offsets stay uncommitted, so the application can try again or rewind.
   */
  public void commitOffsets() {
    checkOpen();
    if (owned.rewind()) {
      restartReading();
    }
    committer.enqueue(member(), List.of());
    committer.flush(owned.stillOwned());
    owned.markCommitted();
  }

  /** Goes back to the committed offsets, so that all uncommitted events are delivered again. */
  public void rewind() {
    owned.beginCommit();
    finishPolled();
  }

  /**
   * Stops the delivery of these partitions, and keeps them. Go on polling, so that rebalances can
   * proceed. A pause ends when its partition moves to another member.
   */
  public void pause(Collection<Integer> partitions) {
    setPaused(partitions, true);
  }

  /** Continues each partition from the event after the last that a poll returned. */
  public void resume(Collection<Integer> partitions) {
    setPaused(partitions, false);
  }

  /**
   * Makes the next poll read an owned partition from {@code start}, and returns that offset, or
   * the end if that is lower. The events before it count as processed at the next commit.
   *
   * <p>A member cannot move its group's committed offset back. So a seek to an earlier offset lasts
   * only until a commit fails or the partition moves.
   */
  public long seek(int partition, Start start) throws InterruptedException {
    if (!owned.partitions.containsKey(partition)) {
      throw new IllegalStateException("this member does not own partition " + partition);
    }
    long offset =
        Tail.resolveOffsets(router, stream, Map.of(partition, start), timeout).get(partition);
    if (!owned.partitions.get(partition).isInitialized) {
      awaitStartOffsets();
    }
    owned.seek(partition, offset);
    restartReading();
    return offset;
  }

  /** Returns the member's ID, which changes if it is removed and joins again. */
  public String member() {
    return applied.member();
  }

  /** Returns the partitions that the member owned at its last poll, in order. */
  public List<Integer> partitions() {
    return owned.partitions.keySet().stream().sorted().toList();
  }

  /**
   * Leaves the group, even as a static member, so that the others get its partitions at once. With
   * automatic commits, it first commits everything that has been polled.
   */
  public void leave() {
    if (!isClosed) {
      finishPolled();
      stop(true);
    }
  }

  /**
   * Stops the member, and leaves the group unless the member is static. Unlike {@link #leave}, it
   * does not commit the last poll's events, because an exception may have cut their processing
   * short.
   */
  @Override
  public void close() {
    if (!isClosed) {
      stop(config.instance == null);
    }
  }

  private void stop(boolean leaves) {
    isClosed = true;
    stopReading();
    // An interrupt is the usual way to end a consumer, and should not keep it from leaving.
    boolean wasInterrupted = Thread.interrupted();
    long deadline = Time.now() + timeout;
    try {
      committer.flush();
    } finally {
      committer.stop();
      session.stop();
      long left = deadline - Time.now();
      if (leaves && left > 0) {
        sendLeave(left);
      }
      if (wasInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private void sendLeave(long left) {
    try {
      Query.group(
              router,
              GroupRequest.newBuilder().setGroup(config.group).setLeave(session.latest.member()),
              GroupResponse.ResponseCase.DONE)
          .await(left);
    } catch (KoreException e) {
      if (e.reason() != Reason.UNKNOWN_MEMBER) {
        GroupConfig.LOG.log(
            System.Logger.Level.WARNING,
            "A member could not leave "
                + config.group
                + ", so its session will time out: "
                + e.getMessage());
      }
    }
  }

  private void checkOpen() {
    if (isClosed || router.isClosed) {
      throw NotAttemptedException.closed();
    }
  }

  private void setPaused(Collection<Integer> partitions, boolean isPaused) {
    boolean isChanged = false;
    for (int partition : partitions) {
      var it = owned.partitions.get(partition);
      if (it != null && it.isPaused != isPaused) {
        it.isPaused = isPaused;
        isChanged = true;
      }
    }
    if (isChanged) {
      restartReading();
    }
  }

  /** Takes fetched offsets and pages, without waiting for either. */
  private void fill() {
    buffered.clear();
    delivered = 0;
    List<Page> pages;
    try {
      if (damage != null) {
        throw damage;
      }
      takeStartOffsets();
      pages = subscriptions == null ? List.of() : subscriptions.take();
    } catch (RuntimeException e) {
      stopReading();
      restartReading();
      throw e;
    }
    try {
      for (Page page : pages) {
        Pages.decode(page, buffered);
        if (page.getNextOffset() > page.getFirstOffset()) {
          ends.put(page.getPartition(), page.getNextOffset());
        }
      }
    } catch (DamagedPageException e) {
      damage = e;
      ready.raise();
    }
    if (buffered.isEmpty() && !ends.isEmpty()) {
      // This poll has no events so far, so the application has finished with all that it was given.
      passRemoved();
      finishPolled();
    }
  }

  /** Moves on to the ends of the pages, all of whose records have been delivered. */
  private void passRemoved() {
    ends.forEach(owned::beginDelivery);
    ends.forEach(owned::deliver);
    ends.clear();
  }

  private List<StreamRecord> deliver() {
    int count = Math.min(buffered.size() - delivered, config.maxPollRecords);
    var records = new ArrayList<>(buffered.subList(delivered, delivered + count));
    delivered += count;
    for (int i = 0; i < count; i++) {
      StreamRecord it = records.get(i);
      if (i == 0 || records.get(i - 1).partition() != it.partition()) {
        owned.beginDelivery(it.partition(), it.offset());
      }
      if (i + 1 == count || records.get(i + 1).partition() != it.partition()) {
        owned.deliver(it.partition(), it.offset() + 1);
      }
    }
    if (delivered == buffered.size()) {
      passRemoved();
    }
    return records;
  }

  /** Runs when the application has finished with the events that it polled. */
  private void finishPolled() {
    if (owned.rewind()) {
      restartReading();
    } else if (config.autoCommit != null) {
      committer.enqueue(member(), owned.markCommitted());
    }
  }

  private void apply(Session.Membership latest) {
    if (applied != null && !member().equals(latest.member())) {
      owned.endMembership();
    }
    applied = latest;
    owned.assign(latest.partitions());
    restartReading();
    committer.noteApplied(latest);
  }

  private void stopFetching() {
    if (starts != null) {
      starts.cancel(false);
    }
    starts = null;
  }

  private void stopReading() {
    if (subscriptions != null) {
      subscriptions.close();
    }
    stopFetching();
    subscriptions = null;
    damage = null;
    ends.clear();
    buffered.clear();
    delivered = 0;
  }

  /**
   * Reads on from the positions. It discards what has been read ahead only of the partitions that
   * have changed.
   */
  private void restartReading() {
    if (isClosed) {
      return;
    }
    Set<Integer> kept = owned.revalidate();
    Map<Integer, Start> from = owned.positions();
    if (!kept.isEmpty()
        && damage == null
        && subscriptions != null
        && subscriptions.update(kept, from)) {
      buffered.subList(delivered, buffered.size()).removeIf(it -> !kept.contains(it.partition()));
      ends.keySet().retainAll(kept);
      stopFetching();
    } else {
      stopReading();
      subscriptions =
          from.isEmpty() ? null : new Subscriptions(router, stream, from, ready, false, false);
    }
    Map<Integer, Integer> generations = owned.uninitialized();
    if (!generations.isEmpty()) {
      var result = new CompletableFuture<Map<Integer, Long>>();
      starts = result;
      Threads.start("offsets", () -> fetchUntilDone(generations.keySet(), result));
    }
  }

  private void fetchUntilDone(
      Set<Integer> partitions, CompletableFuture<Map<Integer, Long>> result) {
    try {
      while (!result.isDone()) {
        try {
          result.complete(fetchOffsets(router, config.group, config.stream, partitions, timeout));
        } catch (KoreException e) {
          if (!e.isRetryable()) {
            throw e;
          }
          Thread.sleep(Session.RETRY_DELAY_MS);
        }
      }
    } catch (InterruptedException | RuntimeException e) {
      result.completeExceptionally(e);
    }
    ready.raise();
  }

  /** With no partitions, it fetches all. */
  static Map<Integer, Long> fetchOffsets(
      Router router, String group, String stream, Set<Integer> partitions, long timeout) {
    var wanted = GroupRequest.Partitions.newBuilder();
    partitions.forEach(
        it ->
            wanted.addPartitions(
                StreamPartitionRef.newBuilder().setStream(stream).setPartition(it)));
    var request = GroupRequest.newBuilder().setGroup(group).setFetchOffsets(wanted);
    var offsets = new TreeMap<Integer, Long>();
    for (var entry :
        Query.group(router, request, GroupResponse.ResponseCase.OFFSETS)
            .await(timeout)
            .getOffsets()
            .getOffsetsList()) {
      if (entry.getPartition().getStream().equals(stream)) {
        offsets.put(entry.getPartition().getPartition(), entry.getOffset());
      }
    }
    return offsets;
  }
}
