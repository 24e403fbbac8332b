import { monotonic, sleep } from "./waiting.js";

/** How long a process may take to end after an uncaught exception, if the application listens for those. */
const DYING = 10_000;
const CHECK_PERIOD = 10;
/** Ends the wait for a handler that hangs, or that is waiting for this one. */
const WAIT_MAX = 60_000;

/**
 * A readers-writer lock that gives an event that has crashed a handler the process to itself. Otherwise the crash of
 * another processor would be blamed on it.
 */
export class Turns {
  static #ofProcess: Turns | undefined;
  readonly #running = new Set<object>();
  /** Who has the exclusive turn, or is waiting for the running handlers to return. */
  #exclusive: object | undefined;
  #dyingUntil = 0;

  private constructor() {
    process.on("uncaughtExceptionMonitor", () => {
      this.#dyingUntil = monotonic() + DYING;
    });
  }

  static ofProcess(): Turns {
    Turns.#ofProcess ??= new Turns();
    return Turns.#ofProcess;
  }

  /** Returns whether the turn came in time. An exclusive one waits until no handler is running or has just crashed. */
  async take(who: object, isExclusive: boolean, signal: AbortSignal): Promise<boolean> {
    const deadline = monotonic() + WAIT_MAX;
    while (!this.#tryTake(who, isExclusive)) {
      if (monotonic() > deadline) {
        this.release(who);
        return false;
      }
      await sleep(CHECK_PERIOD, undefined, { signal });
    }
    return true;
  }

  /** Ends a turn, or the wait for one. */
  release(who: object): void {
    this.#running.delete(who);
    if (this.#exclusive === who) this.#exclusive = undefined;
  }

  #tryTake(who: object, isExclusive: boolean): boolean {
    if (this.#exclusive && this.#exclusive !== who) return false;
    if (isExclusive) {
      this.#exclusive = monotonic() >= this.#dyingUntil ? who : undefined;
      return this.#exclusive === who && !this.#running.size;
    }
    this.#running.add(who);
    return true;
  }
}
