/** Reads a stream without a group. */

import { setImmediate as nextTurn } from "node:timers/promises";
import { checkRange } from "./config.js";
import { unavailable } from "./errors.js";
import { Offers } from "./offers.js";
import { decodePage } from "./records.js";
import type { Requests } from "./requests.js";
import { type Reading, Subscriptions } from "./subscriptions.js";
import { checkStart, type Start, type StreamRecord } from "./values.js";
import { monotonic, Notifier } from "./waiting.js";

export interface PollOptions {
  /** The poll returns no events after this. By default it waits for ever. */
  timeoutMs?: number;
  /** The poll then throws the signal's reason, and loses no event. */
  signal?: AbortSignal;
}

/** Calls `fill` whenever `ready` is notified, until it has events or the time is up, and then `take`. */
export async function pollWith(
  fill: () => boolean,
  take: () => StreamRecord[],
  ready: Notifier,
  { timeoutMs, signal }: PollOptions,
): Promise<StreamRecord[]> {
  checkRange(0, { timeoutMs });
  const deadline = monotonic() + (timeoutMs ?? Infinity);
  // A loop of polls that never wait would otherwise starve the sockets and the heartbeats.
  await nextTurn();
  for (;;) {
    signal?.throwIfAborted();
    if (fill() || monotonic() >= deadline) return take();
    await ready.wait(deadline - monotonic(), signal);
  }
}

/**
 * Reads events as they commit. It follows failovers, and resumes at exactly the next offset.
 *
 * Order holds within a partition, and not between them.
 */
export class Tail {
  /** @internal Where each partition's pages have ended. That is past its last record if compaction took the rest. */
  readonly ends = new Map<number, bigint>();
  readonly #ready: Notifier;
  readonly #subscriptions: Subscriptions;
  readonly #offers = new Offers();
  #buffered: StreamRecord[] = [];
  #isClosed = false;

  /** @internal */
  constructor(requests: Requests, reading: Reading, ready = new Notifier()) {
    this.#ready = ready;
    this.#subscriptions = new Subscriptions(requests, reading, ready);
  }

  /** Waits for events through any outage. An error ends the tail. After a retryable one, open another. */
  poll(options: PollOptions = {}): Promise<StreamRecord[]> {
    const fill = () => {
      if (!this.#buffered.length) this.#buffered = this.take();
      return this.#buffered.length > 0;
    };
    return this.#offers.watch((offer) => {
      const take = () => offer([...this.#buffered], () => this.#buffered.splice(0));
      return pollWith(fill, take, this.#ready, options);
    });
  }

  /** @internal */
  take(): StreamRecord[] {
    const records: StreamRecord[] = [];
    // Pages without events must not hide an error, because nothing would wake the poll again.
    while (!records.length) {
      const pages = this.#subscriptions.take();
      if (!pages.length) break;
      try {
        for (const page of pages) {
          for (const record of decodePage(page)) records.push(record);
          if (page.nextOffset > page.firstOffset) this.ends.set(page.partition, page.nextOffset);
        }
      } catch (damage) {
        this.#subscriptions.close(damage);
      }
    }
    return records;
  }

  close(): void {
    this.#isClosed = true;
    this.#subscriptions.close();
  }

  [Symbol.dispose](): void {
    this.close();
  }

  /** Leaving the loop closes the tail, and closing the tail ends the loop. */
  async *[Symbol.asyncIterator](): AsyncGenerator<StreamRecord, void> {
    try {
      for (;;) yield* await this.poll();
    } catch (error) {
      if (!this.#isClosed) throw error;
    } finally {
      this.close();
    }
  }
}

/** Replaces each end with its offset, so that no later event can be missed. */
export async function resolveEnds(requests: Requests, { info, starts }: Reading): Promise<Map<number, Start>> {
  starts.forEach(checkStart);
  const resolved = [...starts].map(
    async ([partition, start]) =>
      [partition, start === "end" ? await requests.endOffset(info.name, partition) : start] as const,
  );
  return new Map(await Promise.all(resolved));
}

/** Turns starts into offsets, of which none is past its end. A time is resolved by its partition's first page. */
export async function resolveOffsets(requests: Requests, reading: Reading): Promise<Map<number, bigint>> {
  const deadline = monotonic() + requests.router.config.timeoutMs;
  const [starts, offsets, ready] = [new Map(reading.starts), new Map<number, bigint>(), new Notifier()];
  const resolve = (partition: number, offset: bigint) => starts.delete(partition) && offsets.set(partition, offset);
  starts.forEach(checkStart);
  const lookups = [...starts].map(async ([partition, start]) => {
    if (start !== "end" && typeof start !== "bigint") return;
    const end = await requests.endOffset(reading.info.name, partition);
    resolve(partition, start === "end" || start > end ? end : start);
  });
  await Promise.all(lookups);
  const times = new Subscriptions(requests, { info: reading.info, starts }, ready);
  try {
    while (starts.size) {
      if (monotonic() >= deadline) throw unavailable("no leader responded in time");
      await ready.wait(deadline - monotonic());
      for (const page of times.take()) resolve(page.partition, page.firstOffset);
    }
  } finally {
    times.close();
  }
  return offsets;
}
