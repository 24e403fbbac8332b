import { Batch } from "./batch.js";
import type { GroupConfig } from "./config.js";
import { hasReason } from "./errors.js";
import { type Commit, inChunks, offsetCommit } from "./owned.js";
import type { Requests } from "./requests.js";
import type { Membership, Session } from "./session.js";
import { Notifier } from "./waiting.js";

/** Commits offsets alone. Its commits only move an offset forward, so a copy that arrives late does no harm. */
export class Committer {
  readonly #pending = new Map<number, Commit>();
  readonly #wake = new Notifier();
  #member = "";
  #applied: Membership | undefined;
  #lastTurn = Promise.resolve();

  constructor(
    private readonly requests: Requests,
    private readonly config: GroupConfig,
    private readonly session: Session,
  ) {}

  enqueue(member: string, commits: Commit[]): void {
    if (member !== this.#member) this.#pending.clear();
    this.#member = member;
    for (const commit of commits) this.#pending.set(commit.partition, commit);
  }

  /** Has the committer flush, and then acknowledge the membership. */
  noteApplied(applied: Membership): void {
    this.#applied = applied;
    this.#wake.notify();
  }

  /** `more` are offsets of the last member to enqueue. They are not queued if it fails. */
  flush(more: Commit[] = []): Promise<void> {
    return this.#inTurn(async () => {
      const member = this.#member;
      const commits = new Map([...this.#pending, ...more.map((it) => [it.partition, it] as const)]);
      for (const chunk of inChunks([...commits.values()])) {
        try {
          await this.requests.commit(new Batch(), {}, offsetCommit(this.config, member, chunk, "forward"));
        } catch (error) {
          // Only a member that has been removed is fenced here, and it owns no partitions.
          if (hasReason(error, "fenced")) this.#forget(chunk);
          throw error;
        }
        this.#forget(chunk);
      }
    });
  }

  /** Runs the session too, and ends with it. */
  async run(): Promise<void> {
    void this.session.run().then(() => this.#wake.notify());
    while (!this.session.error) {
      if (!this.#applied) await this.#wake.wait(this.config.autoCommitMs);
      if (this.session.error) return;
      const applied = this.#applied;
      this.#applied = undefined;
      await this.flush().catch((error) =>
        this.requests.router.config.onWarning(`the offsets of group ${this.config.group} were not committed`, error),
      );
      if (applied) await this.#inTurn(() => this.#release(applied));
    }
  }

  /** If a partition's offset was not committed, its next owner gets some events again. */
  #release(applied: Membership): void {
    const lost = [...this.#pending.values()].filter((it) => !applied.partitions.has(it.partition));
    this.#forget(lost.filter((it) => it.generation <= applied.generation));
    this.session.acknowledge(applied);
  }

  /** Flushes and releases take turns, so that no partition is released during its commit. */
  #inTurn(work: () => Promise<void> | void): Promise<void> {
    const turn = this.#lastTurn.then(work);
    this.#lastTurn = turn.catch(() => {});
    return turn;
  }

  #forget(commits: Commit[]): void {
    for (const it of commits) if (this.#pending.get(it.partition) === it) this.#pending.delete(it.partition);
  }
}
