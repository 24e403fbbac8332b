/** Commits each event's offset together with either its effects or its dead letter. */

import { inspect } from "node:util";
import { Batch } from "./batch.js";
import { CallWatch } from "./call-watch.js";
import type { RetryPolicy } from "./config.js";
import type { Consumer } from "./consumer.js";
import { Announcer, Crashed } from "./crashes.js";
import { expected, hasReason, isOutage, NotAttemptedError } from "./errors.js";
import { exactCreatedMs } from "./records.js";
import type { Requests } from "./requests.js";
import { copyOptionalBytes, type StreamRecord } from "./values.js";
import { monotonic, Notifier } from "./waiting.js";

/** Turns events into the batch of their effects, which may be empty. The signal aborts when the processor is stopped. */
export type Handler = (records: StreamRecord[], signal: AbortSignal) => Batch | Promise<Batch>;

const EVENT_BYTES_MAX = 1 << 20;
const EVENT_HEADERS_MAX = 4096;
/** A poll that has only passed removed events ends after this, so that their offsets are committed. */
const POLL_MAX = 1000;

/** A handler throws this if no attempt will succeed. The event is then a dead letter at once. */
export class DeadLetter extends Error {
  override name = "DeadLetter";
}

/** A handler throws this if the fault is not the events'. They are tried again for as long as it takes. */
export class TemporaryFailure extends Error {
  override name = "TemporaryFailure";
}

/** A forgotten `return` must neither commit offsets without their effects, nor make a dead letter of every event. */
class NoBatchError extends TypeError {}

interface Failure {
  readonly offset: bigint;
  readonly attempts: number;
  /** Set while the partition is paused. */
  retryAt?: number;
}

export class Processor {
  readonly #announcer: Announcer;
  /** The last event that failed in each partition. */
  readonly #failures = new Map<number, Failure>();

  constructor(
    private readonly requests: Requests,
    private readonly consumer: Consumer,
    private readonly policy: Required<RetryPolicy>,
    private readonly handler: Handler,
    private readonly signal: AbortSignal,
  ) {
    this.#announcer = new Announcer(requests, consumer, policy.attempts);
  }

  async run(): Promise<void> {
    for (let interruptions = 0; !this.signal.aborted;) {
      try {
        const records = await this.#poll();
        // The last call may have ended in an outage.
        await this.#announcer.end();
        await this.#process(records);
        // Compaction has removed the events of the offsets that remain.
        if (this.consumer.owned.uncommitted.size) await this.consumer.commit();
        interruptions = 0;
      } catch (error) {
        if (this.signal.aborted) return;
        if (!isTransient(error)) throw error;
        this.#warn("will process events again", error);
        this.consumer.rewind();
        await new Notifier().wait(
          Math.min(10 * 2 ** Math.min(interruptions++, 9), this.policy.backoffMaxMs),
          this.signal,
        );
      }
    }
  }

  /** Resumes the partitions that are due for a retry. It returns no events when the next is due. */
  #poll(): Promise<StreamRecord[]> {
    let timeoutMs = POLL_MAX;
    const due = [];
    for (const [partition, failure] of this.#failures) {
      const wait = (failure.retryAt ?? Infinity) - monotonic();
      if (wait > 0) {
        timeoutMs = Math.min(timeoutMs, wait);
      } else {
        failure.retryAt = undefined;
        due.push(partition);
      }
    }
    if (due.length) this.consumer.resume(...due);
    return this.consumer.poll({ timeoutMs, signal: this.signal });
  }

  /** Commits the events of one poll, in as many batches as it takes. */
  async #process(records: StreamRecord[]): Promise<void> {
    const [seen, held] = [new Set<number>(), new Set<number>()];
    const rest = [];
    for (const record of records) {
      // An event that has failed before is the first of its partition, and is tried by itself.
      const hasFailed = !seen.has(record.partition) && this.#failures.get(record.partition)?.offset === record.offset;
      seen.add(record.partition);
      if (hasFailed) await this.#bisect([record], held);
      else rest.push(record);
    }
    await this.#bisect(rest, held);
  }

  /** Tries the events together, and if that fails, each half. `held` has the partitions that wait for a retry. */
  async #bisect(records: StreamRecord[], held: Set<number>): Promise<void> {
    const run = records.filter((it) => !held.has(it.partition));
    if (!run[0]) return;
    this.signal.throwIfAborted();
    try {
      await this.#attempt(run);
    } catch (error) {
      if (this.signal.aborted || isTransient(error) || isFatal(error)) throw error;
      if (run.length > 1) {
        await this.#bisect(run.slice(0, run.length >> 1), held);
        await this.#bisect(run.slice(run.length >> 1), held);
      } else if (await this.#fail(run[0], error)) {
        held.add(run[0].partition);
      }
    }
  }

  async #attempt(records: StreamRecord[]): Promise<void> {
    const commits = this.consumer.owned.commitsFor(records);
    const watch = new CallWatch(this.requests.watches);
    // The handler gets copies, so that a change to them reaches no retry and no dead letter.
    const handle = () => watch.during(() => this.handler(records.map(copyOf), this.signal));
    const [batch, isSuspect] = await this.#announcer.call(records, this.signal, handle).catch(async (cause) => {
      const isPlain = this.signal.aborted || cause instanceof DeadLetter || isTransient(cause) || isFatal(cause);
      if (isPlain || !(await watch.hasSeenOutage())) throw cause;
      throw new TemporaryFailure("Kore left a call unanswered", { cause });
    });
    if (!(batch instanceof Batch)) throw new NoBatchError("a handler must return a Batch, which may be empty");
    await this.consumer.commitWith(batch, commits);
    for (const { partition } of commits) this.consumer.owned.get(partition).isPastCrashes = !isSuspect;
  }

  /** Counts an attempt. It commits the event's dead letter, or else holds its partition and says so. */
  async #fail(record: StreamRecord, cause: unknown): Promise<boolean> {
    const { consumer, policy } = this;
    const { partition, offset } = record;
    const last = this.#failures.get(partition);
    const attempts = cause instanceof Crashed ? cause.count : 1 + (last?.offset === offset ? last.attempts : 0);
    const failure: Failure = { offset, attempts };
    const isDead = attempts >= policy.attempts || cause instanceof DeadLetter || cause instanceof Crashed;
    this.#failures.set(partition, failure);
    this.#warn(
      `${isDead ? "gives up" : "failed"} at offset ${offset} of partition ${partition}, in attempt ${attempts}`,
      cause,
    );
    if (isDead) {
      await consumer.commitWith(this.#deadLetter(record, attempts, cause), consumer.owned.commitsFor([record]));
      return false;
    }
    failure.retryAt = monotonic() + Math.min(policy.backoffMs * 2 ** Math.min(attempts - 1, 32), policy.backoffMaxMs);
    consumer.owned.rewind(partition);
    consumer.pause(partition);
    return true;
  }

  /** It has the format that `kore stream replay` reads. */
  #deadLetter(record: StreamRecord, attempts: number, cause: unknown): Batch {
    const { stream, group } = this.consumer.config;
    const { partition, offset, key, value = null } = record;
    const error = (cause instanceof Error ? String(cause) : inspect(cause)).slice(0, 1000);
    const added = Object.entries({ stream, partition, offset, group, attempts, error }).map(
      ([name, fact]) => [`kore.dead.${name}`, Buffer.from(`${fact}`)] as const,
    );
    const headers = [...record.headers, ...added];
    const size = [key, value, ...headers.flat()].reduce((sum, it) => sum + Buffer.byteLength(it ?? ""), 0);
    if (size > EVENT_BYTES_MAX || headers.length > EVENT_HEADERS_MAX) {
      return new Batch().append(this.policy.deadLetters, null, {
        headers: [...added, ["kore.dead.omitted", ""], ["kore.dead.time", `${record.timeMs}`]],
      });
    }
    const letter = new Batch().append(this.policy.deadLetters, value, { key, headers });
    // `append` refuses a time that other libraries can write, such as one before 1970.
    expected(letter.message.events[0]?.event).createdMs = BigInt.asUintN(64, exactCreatedMs(record));
    return letter;
  }

  #warn(what: string, cause: unknown): void {
    this.requests.router.config.onWarning(`group ${this.consumer.config.group} ${what}`, cause);
  }
}

function copyOf(record: StreamRecord): StreamRecord {
  const headers = record.headers.map(([name, value]) => [name, copyOptionalBytes(value)] as const);
  return { ...record, key: copyOptionalBytes(record.key), value: copyOptionalBytes(record.value), headers };
}

/** The error and all that it wraps, except what the handler has declared a dead letter. */
function causesOf(error: unknown): unknown[] {
  const found = new Set([error]);
  for (const it of found) {
    if (it instanceof Error && !(it instanceof DeadLetter)) found.add(it.cause);
    if (it instanceof AggregateError) for (const inner of it.errors) found.add(inner);
  }
  return [...found];
}

function isTransient(error: unknown): boolean {
  return causesOf(error).some(
    (it) =>
      hasReason(it, "fenced", "offset_moved", "unknown_member", "snapshot_expired") ||
      isOutage(it) ||
      it instanceof TemporaryFailure,
  );
}

/** Whether every event would meet the error. */
function isFatal(error: unknown): boolean {
  if (error instanceof NotAttemptedError)
    return !hasReason(error, "too_large", "malformed", "unknown_partition", "id_reused");
  return error instanceof NoBatchError || hasReason(error, "dropped");
}
