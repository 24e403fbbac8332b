import { monotonic } from "./waiting.js";

/** The time for request IDs, which the cluster ages by its own clock. */
export class IdClock {
  /** When the last reading came that was prompt enough to measure the wall clock by. */
  readAt = 0;
  /** Set once the cluster has refused an ID as from the future. */
  isFast = false;
  #wallLead = 0;
  // How far cluster time is ahead of the monotonic clock.
  #clusterLead = -Infinity;

  observe(clusterMs: number, askedAt: number): void {
    const now = monotonic();
    this.#clusterLead = clusterMs - now;
    if (now - askedAt <= 1000) {
      this.readAt = now;
      this.#wallLead = Math.max(Date.now() - clusterMs, 0);
    }
  }

  /** The wall clock counts too, because the monotonic clock stops while a machine is suspended. */
  nowMs(): number {
    return Math.floor(Math.max(Date.now() - (this.isFast ? this.#wallLead : 0), monotonic() + this.#clusterLead));
  }
}
