/**
 * Tells a processor whether Kore left a call unanswered while its handler ran.
 *
 * A handler that puts its own timeout on a call fails with an error that says nothing of Kore. An unfinished call
 * alone shows no outage, because a handler may always fail in the middle of one. So such a call is judged by its
 * answer, which must be to its first copy, and prompt.
 */

import { monotonic, sleep } from "./waiting.js";

const PROMPT = 500;
const CHECK_PERIOD = 5;

export class CallWatch {
  #unanswered = 0;

  constructor(private readonly openWatches: Set<CallWatch>) {}

  /** Covers all the calls that the client starts meanwhile, whoever makes them. */
  async during<T>(work: () => T | Promise<T>): Promise<T> {
    this.openWatches.add(this);
    try {
      return await work();
    } finally {
      this.openWatches.delete(this);
    }
  }

  noteCall(): void {
    this.#unanswered++;
  }

  noteAnswer(began: number, copies: number, isAbandoned: boolean): void {
    const isPrompt = copies <= 1 && monotonic() - began < PROMPT;
    if (isPrompt || (this.openWatches.has(this) && !isAbandoned)) this.#unanswered--;
  }

  /** Waits for the answers that may still be prompt. */
  async hasSeenOutage(): Promise<boolean> {
    const deadline = monotonic() + PROMPT;
    while (this.#unanswered && monotonic() < deadline) await sleep(CHECK_PERIOD);
    return this.#unanswered > 0;
  }
}
