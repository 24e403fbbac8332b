/** Backoff, the retry budget, and the ways to wait. All times are in milliseconds. */

import { performance } from "node:perf_hooks";

export { setTimeout as sleep } from "node:timers/promises";

/** A node is suspected if a response is due and it sends nothing for this long. */
export const SILENCE_TIMEOUT = 400;
/** A timer that is this late shows that the process stalled, and may have unread responses. */
export const STALL_THRESHOLD = 100;
/** Node fires a longer timer at once. */
export const TIMER_MAX = 2 ** 31 - 1;

export function monotonic(): number {
  return performance.now();
}

/** Half of it is jitter, so that clients do not retry together. */
export function backoff(round: number): number {
  return (Math.min(10 * 2 ** Math.max(round, 0), 200) * (1 + Math.random())) / 2;
}

/** Limits retries to a tenth of all calls, after a burst of 50. */
export class RetryBudget {
  #tokens = 500;

  earn(): void {
    this.#tokens = Math.min(this.#tokens + 1, 500);
  }

  spend(): boolean {
    if (this.#tokens < 10) return false;
    this.#tokens -= 10;
    return true;
  }
}

/** Wakes those who are waiting now. Each must look again at what it waits for. */
export class Notifier {
  readonly #waiters = new Set<() => void>();

  notify(): void {
    for (const wake of this.#waiters) wake();
  }

  /** It also returns at the limit, or when the signal aborts. */
  wait(limit = Infinity, signal?: AbortSignal): Promise<void> {
    return new Promise((resolve) => {
      const wake = () => {
        this.#waiters.delete(wake);
        signal?.removeEventListener("abort", wake);
        clearTimeout(timer);
        resolve();
      };
      const timer = setTimeout(wake, signal?.aborted ? 0 : Math.min(Math.max(Math.ceil(limit), 0), TIMER_MAX));
      signal?.addEventListener("abort", wake);
      this.#waiters.add(wake);
    });
  }
}
