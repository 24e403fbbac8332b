/**
 * Tells the group's coordinator of a handler's calls, so that it can count those that crash.
 *
 * A crash makes a partition change its owner, and the next owner meets the same events first. So a member announces
 * calls only until it has committed events in each of their partitions.
 */

import type { Consumer } from "./consumer.js";
import { expected } from "./errors.js";
import type { Crashes } from "./messages.js";
import { lastOffsets } from "./owned.js";
import type { Requests } from "./requests.js";
import { Turns } from "./turns.js";
import type { StreamRecord } from "./values.js";
import { sleep } from "./waiting.js";

/** The wait before an event's last attempt. A process that keeps being killed dies in it, and not in the handler. */
const LAST_ATTEMPT_DELAY = 10_000;

/** The failure of events that the handler was not given, because of earlier crashes. */
export class Crashed extends Error {
  override name = "Crashed";

  constructor(readonly count: number) {
    super(`the handler crashed ${count} times`);
  }
}

export class Announcer {
  readonly #turns = Turns.ofProcess();
  readonly #crashesMax: number;
  /** The member ID under which a call was announced, until the coordinator has heard of its end. */
  #caller: string | undefined;

  constructor(
    private readonly requests: Requests,
    private readonly consumer: Consumer,
    attempts: number,
  ) {
    // One unrelated kill must not make a dead letter, and a coordinator keeps only so many.
    this.#crashesMax = Math.min(Math.max(attempts, 3), 100);
  }

  /** Surrounds a call of the handler. It also returns whether the events were in a crash. */
  async call<T>(records: StreamRecord[], signal: AbortSignal, handle: () => T | Promise<T>): Promise<[T, boolean]> {
    try {
      const isNeeded = records.some((it) => !this.consumer.owned.get(it.partition).isPastCrashes);
      if (isNeeded) this.#caller = this.consumer.member;
      const { count, isSuspect } = isNeeded ? await this.#announce(records) : { count: 0, isSuspect: false };
      if (count >= this.#crashesMax || (isSuspect && records.length > 1)) {
        this.#caller = undefined;
        throw new Crashed(count);
      }
      if (count + 1 >= this.#crashesMax) await sleep(LAST_ATTEMPT_DELAY, undefined, { signal });
      const hasTurn = await this.#turns.take(this, count > 0, signal);
      // Without this, a further crash does not count.
      if (count && hasTurn) await this.#announce(records, true);
      return [await handle(), isSuspect];
    } finally {
      await this.end();
      this.#turns.release(this);
    }
  }

  /** Says that the last call has not crashed, unless the coordinator has heard so. */
  async end(): Promise<void> {
    try {
      if (this.#caller) await this.#announce([]);
      this.#caller = undefined;
    } catch {
      // The processor says it again after its next poll.
    }
  }

  /** Says that the handler is about to get these events or, with none, that it has returned. */
  async #announce(records: StreamRecord[], isExclusive = false): Promise<Crashes> {
    const { group, stream } = this.consumer.config;
    const firsts = lastOffsets(records.toReversed());
    const events = [...lastOffsets(records)].map(([partition, last]) => ({
      partition,
      first: firsts.get(partition),
      last,
    }));
    return expected(
      (await this.requests.group({ group, handlerCall: { member: this.#caller, stream, events, isExclusive } }))
        .crashes,
    );
  }
}
