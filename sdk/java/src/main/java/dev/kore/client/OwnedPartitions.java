package dev.kore.client;

import dev.kore.proto.v1.PartitionCommit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * One member's partitions, and its position in each.
 *
 * <p>A delivered event stays uncommitted until its offset is known to have committed, even if the
 * member loses the partition meanwhile. So a batch that has an event's effects always has its
 * offset too, and the cluster aborts that batch if another member has processed the event.
 */
final class OwnedPartitions {
  /** No partition is assigned in it, so a commit that has it is fenced. */
  private static final int NO_GENERATION = 0;

  static final class Owned {
    final int generation;

    /** Set once the group's committed offset has been fetched. */
    boolean isInitialized;

    long committed;
    Start next;
    boolean isPaused;

    /** Set if the group is known to have a committed offset. */
    boolean hasOffset;

    /**
     * The oldest event, or its offset once reading has begun there. Without a committed offset, a
     * rewind goes here.
     */
    Start first = Start.OLDEST;

    /** Set while what has been read ahead continues from {@link #next}. */
    boolean isReadAheadValid;

    /** A seek since a commit failed. The rewind goes here, and not to the committed offset. */
    Long sought;

    Owned(int generation) {
      this.generation = generation;
    }
  }

  final Map<Integer, Owned> partitions = new HashMap<>();

  /** It is in order, so that a batch that is sent again under its ID is the same batch. */
  final Map<Integer, PartitionCommit> uncommitted = new TreeMap<>();

  /** Set if a batch was sent with the uncommitted offsets, and is not known to have committed. */
  boolean isCommitPending;

  /**
   * A partition that was assigned again in a later generation may have had other owners, so it
   * starts afresh.
   */
  void assign(Map<Integer, Integer> generations) {
    partitions
        .entrySet()
        .removeIf(it -> !Objects.equals(generations.get(it.getKey()), it.getValue().generation));
    generations.forEach(
        (partition, generation) -> partitions.putIfAbsent(partition, new Owned(generation)));
  }

  /** The member has been removed. No later membership may commit what this one was given. */
  void endMembership() {
    partitions.clear();
    uncommitted.replaceAll((partition, it) -> it.toBuilder().setGeneration(NO_GENERATION).build());
  }

  /** Returns the generation of each partition whose committed offset must be fetched. */
  Map<Integer, Integer> uninitialized() {
    var generations = new HashMap<Integer, Integer>();
    partitions.forEach(
        (partition, owned) -> {
          if (!owned.isInitialized) {
            generations.put(partition, owned.generation);
          }
        });
    return generations;
  }

  /** Takes offsets that were fetched after {@link #uninitialized} was last called. */
  void initialize(Map<Integer, Long> committed) {
    partitions.forEach(
        (partition, owned) -> {
          if (owned.isInitialized) {
            return;
          }
          owned.isInitialized = true;
          owned.isReadAheadValid = false;
          owned.committed = committed.getOrDefault(partition, 0L);
          owned.hasOffset = committed.containsKey(partition);
          owned.next = owned.hasOffset ? Start.atOffset(owned.committed) : owned.first;
          if (owned.sought != null) {
            uncommitted.remove(partition);
            deliver(partition, owned.sought);
            owned.sought = null;
          }
        });
  }

  Map<Integer, Start> positions() {
    var positions = new HashMap<Integer, Start>();
    partitions.forEach(
        (partition, owned) -> {
          if (owned.isInitialized && !owned.isPaused) {
            positions.put(partition, owned.next);
          }
        });
    return positions;
  }

  /**
   * Returns the partitions whose read-ahead may be kept. The caller then reads the other {@link
   * #positions} anew.
   */
  Set<Integer> revalidate() {
    var kept = new HashSet<Integer>();
    partitions.forEach(
        (partition, owned) -> {
          boolean isWanted = owned.isInitialized && !owned.isPaused;
          if (isWanted && owned.isReadAheadValid) {
            kept.add(partition);
          }
          owned.isReadAheadValid = isWanted;
        });
    return kept;
  }

  /** Records that the application is about to be given the partition's events from the offset. */
  void beginDelivery(int partition, long offset) {
    Owned owned = partitions.get(partition);
    if (owned.next == Start.OLDEST) {
      owned.first = Start.atOffset(offset);
      owned.next = owned.first;
    }
  }

  /**
   * Returns the commits that fix where the group starts, in the partitions that were read without a
   * committed offset.
   */
  List<PartitionCommit> starts() {
    var commits = new ArrayList<PartitionCommit>();
    for (PartitionCommit commit : uncommitted.values()) {
      Owned owned = partitions.get(commit.getPartition());
      if (owned != null && !owned.hasOffset && owned.first != Start.OLDEST) {
        commits.add(commit.toBuilder().setOffset(owned.first.value).build());
      }
    }
    return commits;
  }

  /** Records that the application has been given the partition's events before the offset. */
  void deliver(int partition, long offset) {
    Owned owned = partitions.get(partition);
    owned.next = Start.atOffset(offset);
    PartitionCommit earlier = uncommitted.get(partition);
    var commit =
        earlier != null
            ? earlier.toBuilder()
            : PartitionCommit.newBuilder()
                .setPartition(partition)
                .setGeneration(owned.generation)
                .setExpected(owned.committed);
    // After a seek, the position can be behind the committed offset.
    uncommitted.put(
        partition,
        commit.setOffset(Math.max(commit.getOffset(), Math.max(offset, owned.committed))).build());
  }

  /** Moves the position in an initialized partition, and with it the next commit's offset. */
  void seek(int partition, long offset) {
    Owned owned = partitions.get(partition);
    owned.isReadAheadValid = false;
    PartitionCommit commit = uncommitted.get(partition);
    owned.sought = isCommitPending ? offset : null;
    // An offset from an earlier generation stays, so that its events' batch is fenced.
    if (commit != null && commit.getGeneration() == owned.generation) {
      uncommitted.remove(partition);
    }
    deliver(partition, offset);
  }

  /** Unless {@link #markCommitted} follows, the next poll undoes all that is uncommitted. */
  void beginCommit() {
    isCommitPending = true;
    for (int partition : uncommitted.keySet()) {
      if (partitions.containsKey(partition)) {
        partitions.get(partition).sought = null;
      }
    }
  }

  /**
   * Returns the commits for only these records, which must be the next uncommitted ones of their
   * partitions.
   */
  Collection<PartitionCommit> commitsFor(List<StreamRecord> records) {
    var last = new TreeMap<Integer, Long>();
    records.forEach(it -> last.put(it.partition(), it.offset()));
    return last.entrySet().stream()
        .map(
            it -> {
              PartitionCommit whole = uncommitted.get(it.getKey());
              return whole.toBuilder()
                  .setOffset(Math.max(it.getValue() + 1, whole.getExpected()))
                  .build();
            })
        .toList();
  }

  /** Records that a batch has committed with {@link #commitsFor} or {@link #starts}. */
  void markPartlyCommitted(Collection<PartitionCommit> commits) {
    for (PartitionCommit commit : commits) {
      uncommitted.computeIfPresent(
          commit.getPartition(),
          (partition, rest) ->
              rest.getOffset() > commit.getOffset()
                  ? rest.toBuilder().setExpected(commit.getOffset()).build()
                  : null);
      advance(commit);
    }
  }

  /** Returns those of the uncommitted offsets whose partitions the member still owns. */
  List<PartitionCommit> markCommitted() {
    isCommitPending = false;
    List<PartitionCommit> commits = stillOwned();
    commits.forEach(this::advance);
    uncommitted.clear();
    return commits;
  }

  private void advance(PartitionCommit commit) {
    Owned owned = partitions.get(commit.getPartition());
    if (owned != null && owned.generation == commit.getGeneration()) {
      owned.committed = commit.getOffset();
      owned.hasOffset = true;
    }
  }

  /** Returns the offsets of only what was delivered since each partition was last assigned. */
  List<PartitionCommit> stillOwned() {
    var commits = new ArrayList<PartitionCommit>(uncommitted.size());
    for (PartitionCommit commit : uncommitted.values()) {
      Owned owned = partitions.get(commit.getPartition());
      if (owned == null) {
        continue;
      }
      if (owned.generation == commit.getGeneration()) {
        commits.add(commit);
      } else if (owned.isInitialized && owned.next.value > owned.committed) {
        var own = commit.toBuilder().setGeneration(owned.generation).setExpected(owned.committed);
        commits.add(own.setOffset(owned.next.value).build());
      }
    }
    return commits;
  }

  /**
   * Goes back to the group's committed offsets, if a commit is not known to have succeeded. Returns
   * whether it did.
   */
  boolean rewind() {
    if (!isCommitPending) {
      return false;
    }
    isCommitPending = false;
    List.copyOf(uncommitted.keySet()).forEach(this::rewind);
    return true;
  }

  /** Goes back to the group's committed offset in one partition. */
  void rewind(int partition) {
    Owned owned = partitions.get(partition);
    if (owned == null || owned.sought == null) {
      uncommitted.remove(partition);
    }
    if (owned != null) {
      owned.isInitialized = false;
    }
  }

  /** Whether the member owns the partition, and does not know that this event is committed. */
  boolean awaits(int partition, long offset) {
    Owned owned = partitions.get(partition);
    return owned != null && owned.committed <= offset;
  }
}
