package dev.kore.client;

import dev.kore.proto.v1.PartitionCommit;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Commits offsets by themselves, outside any batch of the application's. These commits only move an
 * offset forward, so a copy that arrives late does no harm.
 */
final class Committer {
  /** The most offsets that one batch can commit. */
  private static final int BATCH_PARTS_MAX = 4096;

  private final Router router;
  private final GroupConfig config;
  private final long timeout;
  private final Session session;
  private final Thread thread = Threads.create("committer", this::run);
  private final Signal wake = new Signal();

  /** The latest membership that the consumer has applied and that is not yet acknowledged. */
  private final AtomicReference<Session.Membership> applied = new AtomicReference<>();

  /** Held for a whole flush, so that no partition is released during its commit. */
  private final ReentrantLock flushing = new ReentrantLock();

  private String member = "";
  private final Map<Integer, PartitionCommit> pending = new HashMap<>();

  Committer(Router router, GroupConfig config, long timeout, Session session) {
    this.router = router;
    this.config = config;
    this.timeout = timeout;
    this.session = session;
  }

  void start() {
    thread.start();
  }

  void stop() {
    thread.interrupt();
  }

  synchronized void enqueue(String member, List<PartitionCommit> commits) {
    if (!this.member.equals(member)) {
      this.member = member;
      pending.clear();
    }
    commits.forEach(commit -> pending.put(commit.getPartition(), commit));
  }

  /** Has the committer flush, and then acknowledge the membership. */
  void noteApplied(Session.Membership membership) {
    applied.set(membership);
    wake.raise();
  }

  void flush() {
    flush(List.of());
  }

  /** Also commits these offsets of the last member to enqueue. They are not queued if it fails. */
  void flush(List<PartitionCommit> more) {
    flushing.lock();
    try {
      String owner;
      List<PartitionCommit> commits;
      synchronized (this) {
        owner = member;
        var all = new HashMap<>(pending);
        more.forEach(it -> all.put(it.getPartition(), it));
        commits = List.copyOf(all.values());
      }
      try {
        commit(owner, commits.stream().map(it -> it.toBuilder().clearExpected().build()).toList());
        forget(commits);
      } catch (AbortedException e) {
        // Only a member that has been removed is fenced here, and it owns no partitions.
        if (e.reason() == Reason.FENCED) {
          forget(commits);
        }
        throw e;
      }
    } finally {
      flushing.unlock();
    }
  }

  /** Commits these offsets now, in as many batches as it takes. */
  private void commit(String owner, List<PartitionCommit> commits) {
    for (int at = 0; at < commits.size(); at += BATCH_PARTS_MAX) {
      var offsets =
          config.offsetCommit(
              owner, commits.subList(at, Math.min(at + BATCH_PARTS_MAX, commits.size())));
      new BatchCall(router, dev.kore.proto.v1.Batch.newBuilder().addOffsetCommits(offsets).build())
          .await(timeout);
    }
  }

  private synchronized void forget(List<PartitionCommit> commits) {
    commits.forEach(it -> pending.remove(it.getPartition(), it));
  }

  /**
   * Flushes periodically, and before it acknowledges an assignment. If that fails, the next owner
   * gets some events again.
   */
  private void run() {
    // Without automatic commits, it wakes only to see if the client has been closed.
    long interval =
        Time.nanos(Objects.requireNonNullElse(config.autoCommit, Duration.ofSeconds(30)));
    try {
      while (!router.isClosed && !thread.isInterrupted()) {
        wake.await(Time.now() + interval);
        Session.Membership membership = applied.getAndSet(null);
        try {
          flush();
        } catch (KoreException e) {
          report(e);
        }
        if (membership != null) {
          release(membership);
        }
      }
    } catch (InterruptedException stopped) {
      // The consumer has been closed.
    }
  }

  private void report(KoreException failure) {
    try {
      if (!thread.isInterrupted()) {
        config.onCommitError.accept(failure);
      }
    } catch (RuntimeException e) {
      GroupConfig.LOG.log(System.Logger.Level.ERROR, "A listener for commit errors failed", e);
    }
  }

  private void release(Session.Membership membership) {
    flushing.lock();
    try {
      synchronized (this) {
        pending
            .values()
            .removeIf(
                it ->
                    !membership.partitions().containsKey(it.getPartition())
                        && it.getGeneration() <= membership.generation());
      }
      session.acknowledge(membership);
    } finally {
      flushing.unlock();
    }
  }
}
