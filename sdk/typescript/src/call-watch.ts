/**
 * Tells a processor whether Kore left a call unanswered while its handler ran.
 *
 * A handler that puts its own timeout on a call fails with an error that says nothing of Kore. An unfinished call
 * alone shows no outage, because a handler may always fail in the middle of one. So such a call is judged by its
 * answer, which must be to its first copy, and prompt.
 */

import { AsyncLocalStorage } from "node:async_hooks";
import { monotonic, sleep } from "./waiting.js";

const PROMPT = 500;
const CHECK_PERIOD = 5;

const ownWatch = new AsyncLocalStorage<CallWatch>();
let clients = 0;

/** The open watches of one client's processors. */
export class OpenWatches extends Set<CallWatch> {
  constructor() {
    super();
    clients++;
  }

  /** The watches of a call that starts now. */
  ofCall(): CallWatch[] {
    const own = ownWatch.getStore();
    if (own?.isOpen && !this.has(own)) return [...this, own];
    return this.size ? [...this] : [];
  }
}

export class CallWatch {
  #unanswered = 0;

  constructor(private readonly openWatches: OpenWatches) {}

  get isOpen(): boolean {
    return this.openWatches.has(this);
  }

  /**
   * Covers the work's own calls on any client, and all the calls that the processor's client starts meanwhile,
   * because the work may wait for another's.
   */
  async during<T>(work: () => T | Promise<T>): Promise<T> {
    this.openWatches.add(this);
    try {
      // A storage that is in use slows every promise of the process, and a lone client does not need it.
      return await (clients > 1 ? ownWatch.run(this, work) : work());
    } finally {
      this.openWatches.delete(this);
    }
  }

  noteCall(): void {
    this.#unanswered++;
  }

  noteAnswer(began: number, copies: number, isAbandoned: boolean): void {
    const isPrompt = copies <= 1 && monotonic() - began < PROMPT;
    if (isPrompt || (this.isOpen && !isAbandoned)) this.#unanswered--;
  }

  /** Waits for the answers that may still be prompt. */
  async hasSeenOutage(): Promise<boolean> {
    const deadline = monotonic() + PROMPT;
    while (this.#unanswered && monotonic() < deadline) await sleep(CHECK_PERIOD);
    return this.#unanswered > 0;
  }
}
