import { Batch } from "./batch.js";
import { Committer } from "./committer.js";
import { checkGroupConfig, type GroupConfig } from "./config.js";
import { closed, expected, hasReason, isOutage, unavailable } from "./errors.js";
import type { StreamInfo } from "./messages.js";
import { type Offer, Offers } from "./offers.js";
import { type Commit, lastOffsets, OwnedPartitions, offsetCommit } from "./owned.js";
import type { CommitOptions, Requests } from "./requests.js";
import { type Membership, RETRY_DELAY, Session } from "./session.js";
import { type PollOptions, pollWith, resolveOffsets, Tail } from "./tail.js";
import type { Receipt, Start, StreamRecord } from "./values.js";
import { monotonic, Notifier, sleep } from "./waiting.js";

/** A fetch of the offsets at which some partitions start. */
interface Fetch {
  offsets?: Map<number, bigint>;
  error?: unknown;
}

/**
 * One member of a consumer group. Await each poll, commit or seek before the next: one that overlaps is refused.
 *
 * Its partitions change only inside `poll`. So between polls the application can commit what it was given, and no
 * other member gets the same events.
 */
export class Consumer {
  /** @internal */
  readonly owned = new OwnedPartitions();
  readonly config: Readonly<GroupConfig>;
  readonly #requests: Requests;
  readonly #ready = new Notifier();
  readonly #offers = new Offers();
  readonly #session: Session;
  readonly #committer: Committer;
  readonly #stream: StreamInfo;
  #applied: Membership;
  #isClosed = false;
  #isBusy = false;
  // The tail reads the initialized partitions, and the fetch gets the others' committed offsets.
  #tail: Tail | undefined;
  #fetch: Fetch | undefined;
  #buffered: StreamRecord[] = [];

  private constructor(requests: Requests, config: GroupConfig, stream: StreamInfo) {
    this.config = config;
    this.#requests = requests;
    this.#stream = stream;
    this.#session = new Session(requests, config, this.#ready);
    this.#committer = new Committer(requests, config, this.#session);
    this.#applied = this.#session.latest;
  }

  /** @internal */
  static async join(requests: Requests, { ...config }: GroupConfig): Promise<Consumer> {
    checkGroupConfig(config);
    try {
      return await new Consumer(requests, config, (await requests.stream(config.stream)).info).#start();
    } catch (error) {
      if (!hasReason(error, "stream_replaced")) throw error;
      // The control group did not answer, and the map that served instead was stale.
      return new Consumer(requests, config, (await requests.latestMap()).stream(config.stream)).#start();
    }
  }

  /** The member's ID, which changes if it is removed and joins again. */
  get member(): string {
    return this.#applied.member;
  }

  /** The partitions that the member owned at its last poll. */
  get partitions(): number[] {
    return [...this.owned.partitions.keys()].sort((a, b) => a - b);
  }

  /** Waits for events through any outage, and returns each partition's in order. */
  poll(options: PollOptions = {}): Promise<StreamRecord[]> {
    return this.#offers.watch((offer) => this.#poll(offer, options));
  }

  #poll(offer: Offer, options: PollOptions): Promise<StreamRecord[]> {
    return this.#alone(async () => {
      this.#finishPolled();
      this.#session.beginPoll();
      try {
        return await pollWith(
          () => this.#fill(),
          () => this.#take(offer),
          this.#ready,
          options,
        );
      } finally {
        this.#session.idleSince = monotonic();
      }
    });
  }

  /**
   * Commits the batch together with the offsets of all that has been polled, exactly once.
   *
   * After any error, the next poll goes back to the group's committed offsets. So exactly the events that did not
   * take effect come again, here or to another member. `fenced` and `offset_moved` are ordinary after a rebalance or
   * a failover: just poll again.
   */
  commit(batch = new Batch(), options?: CommitOptions): Promise<Receipt> {
    // Set before anything can fail. The next commit would otherwise have these events' offsets without their effects.
    this.owned.beginCommit();
    return this.commitWith(batch, [...this.owned.uncommitted.values()], options);
  }

  /** @internal */
  reportRetries(retries: Session["retries"]): void {
    this.#session.retries = retries;
  }

  /** @internal */
  commitWith(batch: Batch, commits: Commit[], options?: CommitOptions): Promise<Receipt> {
    return this.#alone(async () => {
      const offsets = commits.length ? offsetCommit(this.config, this.member, commits, "exact") : undefined;
      const receipt = offsets || !batch.isEmpty ? await this.#requests.commit(batch, options, offsets) : undefined;
      this.owned.markCommitted(commits);
      return receipt ?? { reads: [], writes: [], events: [], replayed: false };
    });
  }

  /**
   * Commits the offsets of all that has been polled, for at-least-once work. A failed `commit`'s events come again.
   * If it fails, the offsets stay uncommitted, so the application can try again or rewind.
   */
  commitOffsets(): Promise<void> {
    return this.#alone(async () => {
      if (this.owned.isCommitPending) this.#goBack();
      const commits = this.owned.latestCommits();
      this.#committer.enqueue(this.member, []);
      await this.#committer.flush(this.owned.stillOwned(commits));
      // A commit that was refused meanwhile must still make the next poll go back.
      if (!this.owned.isCommitPending) this.owned.markCommitted(commits);
    });
  }

  /** Goes back to the committed offsets, so that all uncommitted events come again. */
  rewind(): void {
    this.owned.beginCommit();
    this.#goBack();
  }

  #goBack(): void {
    this.owned.isCommitPending = false;
    for (const partition of this.owned.uncommitted.keys()) this.owned.rewind(partition);
    this.#restartReading();
  }

  /** Stops these partitions' events, until they are resumed or move. Go on polling, for rebalances. */
  pause(...partitions: number[]): void {
    this.#setPaused(partitions, true);
  }

  /** Continues each partition from the event after the last that a poll returned. */
  resume(...partitions: number[]): void {
    this.#setPaused(partitions, false);
  }

  /**
   * Makes the next poll read an owned partition from `start`, and returns that offset, or the end if that is lower.
   *
   * The events before it count as processed at the next commit. A member cannot move its group's offset back, so a
   * seek to an earlier one lasts only until a commit fails or the partition moves.
   */
  seek(partition: number, start: Start): Promise<bigint> {
    return this.#alone(async () => {
      this.owned.get(partition);
      const starts = new Map([[partition, start]]);
      const offset = expected((await resolveOffsets(this.#requests, { info: this.#stream, starts })).get(partition));
      if (!this.owned.get(partition).isInitialized) await this.#awaitStartOffsets();
      this.owned.seek(partition, offset);
      this.#restartReading();
      return offset;
    });
  }

  /** Gives the partitions to the other members at once. With `autoCommitMs`, it first commits all that was polled. */
  async leave(): Promise<void> {
    const deadline = monotonic() + this.#requests.router.config.timeoutMs;
    try {
      if (!this.#isClosed) {
        this.#finishPolled();
        this.close();
        await this.#committer.flush();
      }
    } finally {
      const timeoutMs = deadline - monotonic();
      const request = { group: this.config.group, leave: this.#session.latest.member };
      if (timeoutMs > 0)
        await this.#requests.group(request, { timeoutMs }).catch((error) => {
          if (!hasReason(error, "unknown_member", "unknown_group")) throw error;
        });
    }
  }

  /** Stops without leaving or committing. The partitions wait for the session timeout or the instance. */
  close(): void {
    this.#isClosed = true;
    this.#session.stop();
    this.#restartReading();
    this.#ready.notify();
  }

  /** Leaves, unless it is static. It does not commit the last poll, because an error may have ended the block. */
  async [Symbol.asyncDispose](): Promise<void> {
    if (this.#isClosed) return;
    this.close();
    try {
      await this.#committer.flush().finally(() => this.config.instance === undefined && this.leave());
    } catch (error) {
      this.#requests.router.config.onWarning(`a member did not leave group ${this.config.group} cleanly`, error);
    }
  }

  async #start(): Promise<this> {
    await this.#session.join(this.#stream.id);
    this.#applyLatest();
    void this.#committer.run();
    return this;
  }

  async #alone<T>(work: () => Promise<T>): Promise<T> {
    if (this.#isClosed) throw closed("consumer");
    if (this.#isBusy) throw new Error("the consumer's last poll, commit or seek has not ended: await it first");
    this.#isBusy = true;
    try {
      return await work();
    } finally {
      this.#isBusy = false;
    }
  }

  #setPaused(partitions: number[], isPaused: boolean): void {
    for (const partition of partitions) {
      if (this.owned.partitions.has(partition)) this.owned.get(partition).isPaused = isPaused;
    }
    this.#restartReading();
  }

  #finishPolled(): void {
    if (this.owned.isCommitPending) this.#goBack();
    else if (this.config.autoCommitMs) this.#enqueuePolled();
  }

  #enqueuePolled(): void {
    this.#committer.enqueue(this.member, this.owned.markCommitted([...this.owned.uncommitted.values()]));
  }

  /** Handles whatever has happened, and returns whether there are events to deliver. */
  #fill(): boolean {
    if (this.#session.error) throw this.#session.error;
    // A commit was refused during this poll.
    if (this.owned.isCommitPending) this.#goBack();
    // A new assignment comes before any event, or a busy member would never release a partition.
    if (this.#session.latest !== this.#applied) this.#applyLatest();
    this.#takeStartOffsets();
    if (!this.#buffered.length) this.#refill();
    // If this poll has no events, the application has finished with all that it was given.
    if (this.#passRemoved() && this.config.autoCommitMs) this.#enqueuePolled();
    return this.#buffered.length > 0;
  }

  #take(offer: Offer): StreamRecord[] {
    const records = this.#buffered.slice(0, this.config.maxPollRecords ?? 1000);
    return offer(records, () => {
      this.#buffered.splice(0, records.length);
      for (const { partition, offset } of records) this.owned.beginDelivery(partition, offset);
      for (const [partition, last] of lastOffsets(records)) this.owned.deliver(partition, last + 1n);
      this.#passRemoved();
    });
  }

  #takeStartOffsets(): void {
    const { offsets, error } = this.#fetch ?? {};
    if (offsets) this.owned.initialize(offsets);
    if (offsets || error) this.#restartReading();
    if (error) throw error;
  }

  async #awaitStartOffsets(): Promise<void> {
    const deadline = monotonic() + this.#requests.router.config.timeoutMs;
    for (this.#takeStartOffsets(); this.#fetch; this.#takeStartOffsets()) {
      if (monotonic() >= deadline) throw unavailable("the group's offsets did not come in time");
      await this.#ready.wait(deadline - monotonic());
    }
  }

  #refill(): void {
    try {
      this.#buffered = this.#tail?.take() ?? [];
    } catch (error) {
      this.#restartReading();
      throw error;
    }
  }

  /** Once every record has been delivered, moves on to the ends of their pages. Returns whether it did. */
  #passRemoved(): boolean {
    if (this.#buffered.length || !this.#tail?.ends.size) return false;
    for (const [partition, end] of this.#tail.ends) {
      this.owned.beginDelivery(partition, end);
      this.owned.deliver(partition, end);
    }
    this.#tail.ends.clear();
    return true;
  }

  #applyLatest(): void {
    const { latest } = this.#session;
    if (latest.member !== this.member) this.owned.endMembership();
    this.#applied = latest;
    this.owned.assign(latest.partitions);
    this.#restartReading();
    this.#committer.noteApplied(latest);
  }

  /** Discards all that has not been delivered, and reads on from the positions. */
  #restartReading(): void {
    this.#offers.withdraw();
    this.#tail?.close();
    this.#tail = this.#fetch = undefined;
    this.#buffered = [];
    if (this.#isClosed) return;
    const [starts, generations] = [this.owned.positions(), this.owned.uninitialized()];
    if (starts.size) this.#tail = new Tail(this.#requests, { info: this.#stream, starts }, this.#ready);
    if (generations.size) void this.#keepFetching([...generations.keys()]);
  }

  async #keepFetching(partitions: number[]): Promise<void> {
    const fetch: Fetch = {};
    this.#fetch = fetch;
    while (this.#fetch === fetch && !fetch.offsets && !fetch.error) {
      try {
        fetch.offsets = await this.#requests.committedOffsets(this.config.group, this.config.stream, partitions);
      } catch (error) {
        if (isOutage(error)) await sleep(RETRY_DELAY);
        else fetch.error = error;
      }
    }
    this.#ready.notify();
  }
}
