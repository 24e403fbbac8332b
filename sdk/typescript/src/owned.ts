/**
 * One member's partitions, and its position in each. It does no IO.
 *
 * A delivered event stays uncommitted until its offset is known to have committed, even if the member loses the
 * partition meanwhile. So a batch that has an event's effects always has its offset too, and the cluster aborts that
 * batch if another member has processed the event.
 */

import assert from "node:assert";
import type { GroupConfig } from "./config.js";
import type { OffsetCommit } from "./messages.js";
import type { Start, StreamRecord } from "./values.js";

/** The most offsets that one batch can commit. */
const COMMITS_MAX = 4096;
/** No partition is assigned in it, so a commit that has it is fenced. */
const NO_GENERATION = 0;

export interface Commit {
  partition: number;
  generation: number;
  expected: bigint;
  offset: bigint;
}

/** An exact commit requires the committed offsets to be the expected ones. */
export function offsetCommit(
  { group, stream }: GroupConfig,
  member: string,
  commits: Commit[],
  kind: "exact" | "forward",
): OffsetCommit {
  const partitions = commits.map((it) => (kind === "exact" ? it : { ...it, expected: undefined }));
  // In order, so that a batch that is sent again under its ID is the same batch.
  return { group, member, stream, partitions: partitions.sort((a, b) => a.partition - b.partition) };
}

export function* inChunks(commits: Commit[]): Generator<Commit[]> {
  for (let at = 0; at < commits.length; at += COMMITS_MAX) yield commits.slice(at, at + COMMITS_MAX);
}

/** The offset of the last of the records in each partition. */
export function lastOffsets(records: readonly StreamRecord[]): Map<number, bigint> {
  return new Map(records.map((it) => [it.partition, it.offset]));
}

function max(a: bigint, b: bigint): bigint {
  return a > b ? a : b;
}

interface Owned {
  readonly generation: number;
  /** Whether the group's committed offset has been fetched. */
  isInitialized?: boolean;
  committed: bigint;
  /** None for the oldest event. */
  next?: bigint;
  /** Whether the group is known to have a committed offset. */
  hasOffset?: boolean;
  /** Where the oldest event was, if reading began there. Without a committed offset, a rewind goes here. */
  first?: bigint;
  isPaused?: boolean;
  /** A seek since a commit failed. The rewind goes here, and not to the committed offset. */
  sought?: bigint;
}

export class OwnedPartitions {
  readonly partitions = new Map<number, Owned>();
  readonly uncommitted = new Map<number, Commit>();
  /** A batch was sent with the uncommitted offsets, and is not known to have committed. */
  isCommitPending = false;

  get(partition: number): Owned {
    const owned = this.partitions.get(partition);
    if (!owned) throw new RangeError(`this member does not own partition ${partition}`);
    return owned;
  }

  /** Whether the member owns the partition, and does not know that this event is committed. */
  awaits(partition: number, offset: bigint): boolean {
    const owned = this.partitions.get(partition);
    return owned !== undefined && owned.committed <= offset;
  }

  /** A partition with a new generation may have had other owners, so it must be initialized again. */
  assign(generations: ReadonlyMap<number, number>): void {
    for (const [partition, it] of this.partitions) {
      if (generations.get(partition) !== it.generation) this.partitions.delete(partition);
    }
    for (const [partition, generation] of generations) {
      if (!this.partitions.has(partition)) this.partitions.set(partition, { generation, committed: 0n });
    }
  }

  /** The member has been removed. No later membership may commit what this one was given. */
  endMembership(): void {
    this.partitions.clear();
    for (const [partition, it] of this.uncommitted)
      this.uncommitted.set(partition, { ...it, generation: NO_GENERATION });
  }

  uninitialized(): Map<number, number> {
    return new Map(
      [...this.partitions].flatMap(([partition, it]) => (it.isInitialized ? [] : [[partition, it.generation]])),
    );
  }

  /** Takes offsets that were fetched after `uninitialized` was last called. */
  initialize(committed: ReadonlyMap<number, bigint>): void {
    for (const [partition, owned] of this.partitions) {
      if (owned.isInitialized) continue;
      owned.isInitialized = true;
      owned.hasOffset = committed.has(partition);
      owned.next = committed.get(partition) ?? owned.first;
      owned.committed = committed.get(partition) ?? 0n;
      if (owned.sought === undefined) continue;
      this.uncommitted.delete(partition);
      this.deliver(partition, owned.sought);
      owned.sought = undefined;
    }
  }

  positions(): Map<number, Start> {
    const readable = [...this.partitions].filter(([, it]) => it.isInitialized && !it.isPaused);
    return new Map(readable.map(([partition, it]) => [partition, it.next ?? "oldest"]));
  }

  /** The application is about to be given the partition's events from the offset on. */
  beginDelivery(partition: number, offset: bigint): void {
    const owned = this.get(partition);
    if (owned.next === undefined) [owned.next, owned.first] = [offset, offset];
  }

  /** The commits that fix where the group starts, in the partitions that were read without a committed offset. */
  starts(): Commit[] {
    return [...this.uncommitted.values()].flatMap((commit) => {
      const owned = this.partitions.get(commit.partition);
      return owned?.first === undefined || owned.hasOffset ? [] : [{ ...commit, offset: owned.first }];
    });
  }

  /** The application has been given the partition's events before the offset. */
  deliver(partition: number, offset: bigint): void {
    const owned = this.get(partition);
    const old = this.uncommitted.get(partition) ?? {
      partition,
      generation: owned.generation,
      expected: owned.committed,
      offset,
    };
    owned.next = offset;
    // After a seek, the position can be behind the committed offset.
    this.uncommitted.set(partition, { ...old, offset: max(max(old.offset, offset), owned.committed) });
  }

  /** Moves the position in an initialized partition, and with it the offset that the next commit has. */
  seek(partition: number, offset: bigint): void {
    const [owned, commit] = [this.get(partition), this.uncommitted.get(partition)];
    owned.sought = this.isCommitPending ? offset : undefined;
    // An offset from an earlier generation stays, so that its events' batch is fenced.
    if (commit?.generation === owned.generation) this.uncommitted.delete(partition);
    this.deliver(partition, offset);
  }

  /** Unless `markCommitted` follows, the next poll undoes every uncommitted delivery and seek. */
  beginCommit(): void {
    this.isCommitPending = true;
    for (const partition of this.uncommitted.keys()) {
      if (this.partitions.has(partition)) this.get(partition).sought = undefined;
    }
  }

  /** The commits for only these records, which must be the next uncommitted ones of their partitions. */
  commitsFor(records: readonly StreamRecord[]): Commit[] {
    return [...lastOffsets(records)].map(([partition, last]) => {
      const whole = this.uncommitted.get(partition);
      assert(whole, "a record is uncommitted until its batch commits");
      return { ...whole, offset: max(last + 1n, whole.expected) };
    });
  }

  /** The uncommitted offsets, of only what was delivered since each partition was last assigned, if anything was. */
  latestCommits(): Commit[] {
    return [...this.uncommitted].map(([partition, commit]) => {
      const owned = this.partitions.get(partition);
      if (!owned?.isInitialized || owned.generation === commit.generation) return commit;
      const { generation, committed: expected, next: offset = 0n } = owned;
      return offset > expected ? { partition, generation, expected, offset } : commit;
    });
  }

  stillOwned(commits: Commit[]): Commit[] {
    return commits.filter((it) => this.partitions.get(it.partition)?.generation === it.generation);
  }

  /** Returns those of the commits whose partitions the member still owns. */
  markCommitted(commits: Commit[]): Commit[] {
    this.isCommitPending = false;
    for (const { partition, generation, offset } of commits) {
      const rest = this.uncommitted.get(partition);
      if (rest?.generation === generation && rest.offset > offset)
        this.uncommitted.set(partition, { ...rest, expected: offset });
      else this.uncommitted.delete(partition);
    }
    const stillOwned = this.stillOwned(commits);
    for (const it of stillOwned) Object.assign(this.get(it.partition), { committed: it.offset, hasOffset: true });
    return stillOwned;
  }

  /** Goes back to the group's committed offset. */
  rewind(partition: number): void {
    const owned = this.partitions.get(partition);
    if (owned?.sought === undefined) this.uncommitted.delete(partition);
    if (owned) owned.isInitialized = false;
  }
}
