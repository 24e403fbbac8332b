/**
 * Commits each event's offset together with either its effects or its dead letter.
 *
 * Only the handler makes a dead letter: nothing here can tell a bad event from an outage.
 */

import { inspect } from "node:util";
import { Batch } from "./batch.js";
import type { RetryPolicy } from "./config.js";
import type { Consumer } from "./consumer.js";
import { expected, hasReason, isOutage, NotAttemptedError } from "./errors.js";
import type { EventRetry } from "./messages.js";
import { exactCreatedMs } from "./records.js";
import type { Requests } from "./requests.js";
import { copyOptionalBytes, type StreamRecord } from "./values.js";
import { monotonic, Notifier } from "./waiting.js";

/** An event as a handler gets it. One that has failed comes alone. */
export interface HandledRecord extends StreamRecord {
  /** It counts from 1. An outage raises it too, and a restart or a rebalance resets it. */
  readonly attempt: number;
  /** What the handler threw in the last attempt, or the `KoreError` of its batch. */
  readonly lastError: unknown;
}

/** Turns events into the batch of their effects, which may be empty. The signal aborts when the processor is stopped. */
export type Handler = (records: HandledRecord[], signal: AbortSignal) => Batch | Promise<Batch>;

/** A poll that has only passed removed events ends after this, so that their offsets are committed. */
const POLL_MAX = 1000;
const REPORTED_ERROR_MAX = 256;

/** A handler throws this to give up on an event. Anything else that it throws is retried for as long as it takes. */
export class DeadLetter extends Error {
  override name = "DeadLetter";
}

interface Failure {
  readonly offset: bigint;
  readonly attempts: number;
  readonly error: unknown;
  /** Set while the partition is paused. */
  retryAt?: number;
}

export class Processor {
  /** The last event that failed in each partition. */
  readonly #failures = new Map<number, Failure>();

  constructor(
    private readonly requests: Requests,
    private readonly consumer: Consumer,
    private readonly policy: Required<RetryPolicy>,
    private readonly handler: Handler,
    private readonly signal: AbortSignal,
    private readonly keepDeadLetters: () => Promise<void>,
  ) {}

  async run(): Promise<void> {
    for (let interruptions = 0; !this.signal.aborted;) {
      try {
        const records = await this.#poll();
        this.#reportRetries();
        await this.#process(records);
        // Compaction has removed the events of the offsets that remain.
        if (this.consumer.owned.uncommitted.size) await this.consumer.commit();
        interruptions = 0;
      } catch (error) {
        if (this.signal.aborted) return;
        if (!isOutage(error) && !isOvertaken(error)) throw error;
        this.#warn("will read events again", error);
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
    // Without a committed offset, the next owner would not notice if retention took these events.
    const starts = this.consumer.owned.starts();
    if (starts.length) await this.consumer.commitWith(new Batch(), starts);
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
    const failed = await this.#attempt(run, run[0]);
    if (failed && run.length > 1) {
      await this.#bisect(run.slice(0, run.length >> 1), held);
      await this.#bisect(run.slice(run.length >> 1), held);
    } else if (failed) {
      this.#scheduleRetry(run[0], failed.error);
      held.add(run[0].partition);
    }
    this.#reportRetries();
  }

  /** Commits the events' effects, or the dead letter of a single one, or else returns why not. */
  async #attempt(records: StreamRecord[], first: StreamRecord): Promise<{ error: unknown } | undefined> {
    const commits = this.consumer.owned.commitsFor(records);
    const history = this.#historyOf(first);
    let batch: Batch;
    let declared: DeadLetter | undefined;
    try {
      // The handler gets copies, so that a change to them reaches no retry and no dead letter.
      const copies = records.map((it) => ({ ...copyOf(it), ...history }));
      batch = await this.handler(copies, this.signal);
    } catch (error) {
      if (this.signal.aborted || isFatal(error)) throw error;
      if (records.length > 1 || !(error instanceof DeadLetter)) return { error };
      [declared, batch] = [error, this.#deadLetter(first, history.attempt, error)];
    }
    // A forgotten `return` must not commit offsets without their effects.
    if (!(batch instanceof Batch)) throw new TypeError("a handler must return a Batch, which may be empty");
    try {
      // The stream may have been created again since the join.
      if (declared) await this.keepDeadLetters();
      await this.consumer.commitWith(batch, commits);
    } catch (error) {
      if (isOvertaken(error) || isFatal(error)) throw error;
      // A batch of unknown outcome may have committed, so each retry rereads the offset.
      return { error };
    }
    if (declared) this.#warn(`gave up ${where(first, history.attempt)}`, declared);
    return undefined;
  }

  #historyOf({ partition, offset }: StreamRecord): Pick<HandledRecord, "attempt" | "lastError"> {
    const last = this.#failures.get(partition);
    if (last?.offset !== offset) return { attempt: 1, lastError: undefined };
    return { attempt: last.attempts + 1, lastError: last.error };
  }

  #scheduleRetry(record: StreamRecord, error: unknown): void {
    const { backoffMs, backoffMaxMs } = this.policy;
    const attempts = this.#historyOf(record).attempt;
    this.#warn(`failed ${where(record, attempts)}`, error);
    const retryAt = monotonic() + Math.min(backoffMs * 2 ** Math.min(attempts - 1, 32), backoffMaxMs);
    this.#failures.set(record.partition, { offset: record.offset, attempts, error, retryAt });
    this.consumer.owned.rewind(record.partition);
    this.consumer.pause(record.partition);
  }

  /** Forgets the events that have committed or moved, and has the heartbeats report the rest. */
  #reportRetries(): void {
    const retries: Record<number, EventRetry> = {};
    for (const [partition, { offset, attempts, error, retryAt }] of this.#failures) {
      if (this.consumer.owned.awaits(partition, offset))
        retries[partition] = { offset, attempts, error: describe(error, REPORTED_ERROR_MAX) };
      else if (retryAt === undefined) this.#failures.delete(partition);
    }
    this.consumer.reportRetries(retries);
  }

  /** It has the format that `kore stream replay` reads. */
  #deadLetter(record: StreamRecord, attempts: number, cause: DeadLetter): Batch {
    const { stream, group } = this.consumer.config;
    const { partition, offset, key, value = null } = record;
    const added = Object.entries({ stream, partition, offset, group, attempts, error: describe(cause, 1000) }).map(
      ([name, fact]) => [`kore.dead.${name}`, Buffer.from(`${fact}`)] as const,
    );
    const letter = new Batch().append(this.policy.deadLetters, value, { key, headers: [...record.headers, ...added] });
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

function where({ partition, offset }: StreamRecord, attempt: number): string {
  return `at offset ${offset} of partition ${partition}, in attempt ${attempt}`;
}

/** The start of the error's message, with no unpaired surrogate. */
function describe(error: unknown, lengthMax: number): string {
  return Buffer.from((error instanceof Error ? String(error) : inspect(error)).slice(0, lengthMax)).toString();
}

/** Whether the group's offsets or owners are not as this member knew them. */
export function isOvertaken(error: unknown): boolean {
  return hasReason(error, "fenced", "offset_moved", "unknown_member");
}

/** Whether every event would meet the error, at every attempt. */
export function isFatal(error: unknown): boolean {
  if (error instanceof NotAttemptedError && !error.retryable)
    return !hasReason(error, "too_large", "malformed", "unknown_partition", "id_reused", "snapshot_expired");
  return hasReason(error, "dropped");
}
