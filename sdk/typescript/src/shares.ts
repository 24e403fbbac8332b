/** The share of its calls that each overloaded Raft group takes, as the highest ticket that passes. */

import { randomInt } from "node:crypto";
import type { ClusterMap } from "./cluster-map.js";
import { NotAttemptedError } from "./errors.js";
import type * as pb from "./messages.js";
import { monotonic } from "./waiting.js";

export const WHOLE_SHARE = 1000;
/** Under overload a repeat waits this long first, so its caller cannot spin. */
export const REPEAT_PAUSE = 250;
const LIFETIME = 500;
/** A batch is this many times as likely to pass as a get, because the gets that led to it would be wasted. */
const BATCH_ODDS = 3;

export function drawTicket(request: Partial<pb.Call>): number {
  return 1 + randomInt(Math.floor(WHOLE_SHARE / (request.batch ? BATCH_ODDS : 1)));
}

export function overloaded(): NotAttemptedError {
  return new NotAttemptedError("busy", "the cluster is overloaded", true, 100);
}

export class Shares {
  readonly #byGroup = new Map<number, { share: number; until: number }>();
  #until = -Infinity;

  learn({ overloadedGroups, shares }: pb.LeaderUpdates): void {
    for (const [index, group] of overloadedGroups.entries()) {
      this.#until = monotonic() + LIFETIME;
      this.#byGroup.set(group, { share: Math.max(shares[index] ?? WHOLE_SHARE, 1), until: this.#until });
    }
  }

  /**
   * The lowest share among the groups of the request's home and keys. Only gets and batches are limited, and none
   * that commits offsets or names a built-in table.
   */
  of(now: number, map: ClusterMap, home: number, { get, batch }: Partial<pb.Call>): number {
    if (now >= this.#until || !(get || batch) || batch?.offsetCommits.length) return WHOLE_SHARE;
    const named = batch
      ? [...batch.conditions.map((it) => it.key?.key), ...batch.reads, ...batch.writes.map((it) => it.key)]
      : [get];
    const keys = named.filter((it) => it !== undefined);
    if (keys.some((it) => it.table.startsWith("$"))) return WHOLE_SHARE;
    let lowest = WHOLE_SHARE;
    for (const partition of [home, ...keys.map((it) => map.groupOfKey(it))]) {
      const known = this.#byGroup.get(partition % map.raftGroups);
      if (known && now < known.until) lowest = Math.min(lowest, known.share);
    }
    return lowest;
  }
}
