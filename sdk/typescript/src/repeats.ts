/**
 * Paces the calls that an application repeats because they have just failed.
 *
 * Otherwise callers with short timeouts turn an outage's backlog into an overload that never ends.
 *
 * - A repeat costs a turn, which comes back if it is served. Prompt responses earn more turns.
 * - A repeat that gets no turn waits, unsent, until its deadline. No other call ever waits here.
 */

import { createHash } from "node:crypto";
import * as pb from "./messages.js";
import { monotonic, Notifier } from "./waiting.js";

/** How many prompt responses earn one turn. */
const TURN = 4;
/** The most that is saved up before anything fails. */
const CREDIT_MAX = 4 * TURN;
/** After this long without a turn, the next one needs no credit. */
const PROBE_GAP = 100;
/** A response is prompt if it takes no more than this part of its call's timeout. */
const PROMPT = 1 / 4;
const MEMORY = 1000;
const FAILURES_MAX = 1 << 16;

interface Waiter {
  granted: Notifier;
  state: "waiting" | "granted" | "gone";
}

/** Stands for a get's key, or for a batch's keys and its first event if it writes no key. */
function digestOf({ get, batch }: Partial<pb.Call>): string | undefined {
  if (!get && !batch) return undefined;
  const { reads = [], writes = [], events = [] } = batch ?? {};
  const first = events.slice(0, writes.length ? 0 : 1);
  const outline = {
    reads,
    writes: writes.map(({ key }) => ({ key })),
    events: first.map(({ stream, event }) => ({ stream, event: { key: event?.key, value: event?.value } })),
  };
  const bytes = pb.Call.encode(pb.Call.create(get ? { get } : { batch: outline })).finish();
  return createHash("sha256").update(bytes).digest("binary");
}

export class RepeatPacer {
  /** How many failures of each request have yet to be repeated, and when the last one was. */
  readonly #failures = new Map<string, { count: number; last: number }>();
  /** The newest has the most time left, and so gets the next turn. */
  #waiting: Waiter[] = [];
  #gone = 0;
  #forgetAt = 0;
  #credit = CREDIT_MAX;
  #nextProbe = 0;

  noteFailure(request: Partial<pb.Call>): void {
    const digest = this.#failures.size < FAILURES_MAX && digestOf(request);
    if (digest) this.#failures.set(digest, { count: (this.#failures.get(digest)?.count ?? 0) + 1, last: monotonic() });
  }

  /** Whether a new call is a repeat. Each failure has at most one. */
  recognize(now: number, request: Partial<pb.Call>): boolean {
    const digest = this.#failures.size > 0 && digestOf(request);
    if (!digest) return false;
    if (now >= this.#forgetAt) {
      this.#forgetAt = now + MEMORY;
      for (const [old, { last }] of this.#failures) if (now >= last + MEMORY) this.#failures.delete(old);
    }
    const failures = this.#failures.get(digest);
    if (failures && --failures.count === 0) this.#failures.delete(digest);
    return failures !== undefined;
  }

  noteServed(isRepeat: boolean, tookMs: number, timeoutMs: number): void {
    const earned = (isRepeat ? TURN : 0) + Number(tookMs <= timeoutMs * PROMPT);
    // Callers that have just been told of a failure will be back for their turns.
    this.#credit = Math.min(this.#credit + earned, CREDIT_MAX + this.#failures.size * TURN);
    for (let newest = this.#waiting.at(-1); newest; newest = this.#waiting.at(-1)) {
      if (newest.state === "gone") this.#gone--;
      else if (!this.#spend()) return;
      this.#waiting.pop();
      newest.state = "granted";
      newest.granted.notify();
    }
  }

  /** Whether a copy of a repeat may be sent. It waits for that, but not past the next probe. */
  async takeTurn(limit: number, signal?: AbortSignal): Promise<boolean> {
    if (this.#spend()) return true;
    const waiter = { granted: new Notifier(), state: "waiting" } as Waiter;
    this.#waiting.push(waiter);
    await waiter.granted.wait(Math.min(limit, PROBE_GAP), signal);
    if (waiter.state === "granted") return true;
    waiter.state = "gone";
    // They are removed together, or a backlog would cost the square of its length.
    if (2 * ++this.#gone > this.#waiting.length) {
      this.#waiting = this.#waiting.filter((it) => it.state !== "gone");
      this.#gone = 0;
    }
    return false;
  }

  #spend(): boolean {
    const now = monotonic();
    if (this.#credit < TURN && now < this.#nextProbe) return false;
    this.#credit = Math.max(this.#credit - TURN, 0);
    this.#nextProbe = now + PROBE_GAP;
    return true;
  }
}
