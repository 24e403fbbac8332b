/**
 * Times out calls, detects silent nodes, and refreshes the leaders.
 *
 * A call in flight has no timer of its own. Refreshes go in rounds, whose rate does not depend on how many calls
 * wait. The monitor sleeps while the client has nothing in flight.
 */

import { randomInt } from "node:crypto";
import type { Pipeline } from "./pipeline.js";
import type { Node, Router } from "./router.js";
import { backoff, monotonic, SILENCE_TIMEOUT, STALL_THRESHOLD, sleep } from "./waiting.js";

const REVIEW_PERIOD = 20;
/** When to check that a node that is slow, but not silent, still leads. */
const OVERDUE_AFTER = 1000;
/** A connection that has a refresh in flight, and gives no byte for this long, is closed as dead. */
const REFRESH_TIMEOUT = 2000;
/** Keeps an idle client from outliving every node that it knows. */
const IDLE_REFRESH_PERIOD = 30_000;
const FIRST_ROUND = 2;
const BACKOFF_RESET_AFTER = 500;

function isBeingAsked(node: Node): boolean {
  return node.dialingSince !== undefined || node.refreshingSince !== undefined;
}

export class Monitor {
  readonly #router: Router;
  #round = FIRST_ROUND;
  #nextRound = monotonic() - BACKOFF_RESET_AFTER;
  /** When the last stall ended. Silence before it does not count against a node. */
  #awakeSince = 0;

  constructor(router: Router) {
    this.#router = router;
  }

  async run(): Promise<void> {
    while (!this.#router.closing.aborted) {
      if (!this.#review(monotonic())) {
        await this.#router.hasWork.wait(this.#nextRound + IDLE_REFRESH_PERIOD - monotonic());
        this.#awakeSince = monotonic();
      }
      const due = monotonic() + REVIEW_PERIOD;
      await sleep(REVIEW_PERIOD);
      if (monotonic() - due > STALL_THRESHOLD) this.#awakeSince = monotonic();
    }
  }

  /** Returns whether there is more to watch. */
  #review(now: number): boolean {
    const router = this.#router;
    const hasLasted = (limit: number, since = Infinity) => now - Math.max(since, this.#awakeSince) >= limit;
    let isBusy = false;
    for (const node of router.nodes.values()) {
      const { pipeline } = node;
      const silentSince = pipeline?.silentSince() ?? node.dialingSince;
      if (pipeline) {
        if (node.suspectedAt !== undefined && pipeline.connection.lastHeard > node.suspectedAt) {
          node.suspectedAt = node.searchDue = undefined;
          router.changed.notify();
        }
        this.#reviewCalls(node, pipeline, now);
        isBusy ||= pipeline.inFlight.size > 0;
        if (hasLasted(REFRESH_TIMEOUT, Math.max(node.refreshingSince ?? Infinity, pipeline.connection.lastHeard)))
          pipeline.connection.close(new Error("the node did not respond"));
      }
      if (hasLasted(SILENCE_TIMEOUT, silentSince)) router.suspect(node.id);
      if (now - this.#nextRound >= IDLE_REFRESH_PERIOD) router.requested.add(node.id);
      isBusy ||= isBeingAsked(node);
    }
    if (!router.requested.size) return isBusy;
    if (now >= this.#nextRound) this.#refreshRound(now);
    return true;
  }

  /** Gives up the copies that have timed out or have another leader. Slowness alone is no reason. */
  #reviewCalls(node: Node, pipeline: Pipeline, now: number): void {
    for (const [id, { group, due, deadline }] of pipeline.inFlight) {
      if (now >= deadline) pipeline.finish(id, "timed_out");
      if (now >= deadline || group === undefined) continue;
      const leader = this.#router.leader(group);
      if (leader && leader !== node) pipeline.finish(id, "interrupted");
      else if (!leader || now - due >= OVERDUE_AFTER) this.#router.requestRefresh(group);
    }
  }

  /** Asks one healthy node for the leaders, and every requested suspect to see if it is back. */
  #refreshRound(now: number): void {
    const router = this.#router;
    this.#round = now > this.#nextRound + BACKOFF_RESET_AFTER ? FIRST_ROUND : this.#round + 1;
    this.#nextRound = now + backoff(this.#round);
    const idle = [...router.nodes.values()].filter((it) => router.requested.has(it.id) && !isBeingAsked(it));
    router.requested.clear();
    const healthy = idle.filter((it) => it.suspectedAt === undefined);
    const oldest = Math.min(...healthy.map((it) => it.lastAsked));
    // Ties are broken at random, so that not every client asks the same node first.
    const stalest = healthy.filter((it) => it.lastAsked === oldest);
    const chosen = stalest[randomInt(stalest.length || 1)];
    for (const node of idle) if (node === chosen || node.suspectedAt !== undefined) router.refresh(node);
    void router.askSeedsIfLost();
    router.seekDetours(now);
    router.changed.notify();
  }
}
