/** The share of its calls that each overloaded Raft group takes, as the highest ticket that passes. */

import { randomInt } from "node:crypto";
import type { ClusterMap } from "./cluster-map.js";
import { NotAttemptedError } from "./errors.js";
import type * as pb from "./messages.js";
import { monotonic } from "./waiting.js";

export const WHOLE_SHARE = 1000;
/** Under overload a repeat waits this long first, so its caller cannot spin. */
export const REPEAT_PAUSE = 250;
/** A refused call gets the last ticket, which passes no share, and is held for `HOLD_PAUSE` at a time. */
export const LAST_TICKET = WHOLE_SHARE;
export const HOLD_PAUSE = 100;
/** An older call draws a new ticket each time, or an overload that never ends would starve it. */
export const HOLD_MAX = 5000;
const LIFETIME = 500;
/** A group's overload has ended if its share has lapsed for this long. */
const BREAK = 3000;
/** A batch is this many times as likely to pass as a get, because the gets that led to it would be wasted. */
const BATCH_ODDS = 3;

export function drawTicket(request: Partial<pb.Call>): number {
  return 1 + randomInt(Math.floor((LAST_TICKET - 1) / (request.batch ? BATCH_ODDS : 1)));
}

export function overloaded(): NotAttemptedError {
  return new NotAttemptedError("busy", "the cluster is overloaded", true, 100);
}

export interface Limit {
  readonly share: number;
  /** When the overload was first announced. */
  readonly since: number;
}

const NO_LIMIT: Limit = { share: WHOLE_SHARE, since: Infinity };

export class Shares {
  readonly #byGroup = new Map<number, Limit & { until: number }>();
  #until = -Infinity;

  learn({ overloadedGroups, shares }: pb.LeaderUpdates): void {
    for (const [index, group] of overloadedGroups.entries()) {
      const [now, last] = [monotonic(), this.#byGroup.get(group)];
      const since = last && now < last.until + BREAK ? last.since : now;
      this.#until = now + LIFETIME;
      this.#byGroup.set(group, { share: Math.max(shares[index] ?? WHOLE_SHARE, 1), since, until: this.#until });
    }
  }

  /**
   * The lowest share among the groups of the request's home and keys, since the oldest of their overloads. Only gets
   * and batches are limited, and none that commits offsets or names a built-in table.
   */
  of(now: number, map: ClusterMap, home: number, { get, batch }: Partial<pb.Call>): Limit {
    if (now >= this.#until || !(get || batch) || batch?.offsetCommits.length) return NO_LIMIT;
    const named = batch
      ? [...batch.conditions.map((it) => it.key?.key), ...batch.reads, ...batch.writes.map((it) => it.key)]
      : [get];
    const keys = named.filter((it) => it !== undefined);
    if (keys.some((it) => it.table.startsWith("$"))) return NO_LIMIT;
    let limit = NO_LIMIT;
    for (const partition of [home, ...keys.map((it) => map.groupOfKey(it))]) {
      const known = this.#byGroup.get(partition % map.raftGroups);
      if (known && now < known.until && known.share < WHOLE_SHARE)
        limit = { share: Math.min(limit.share, known.share), since: Math.min(limit.since, known.since) };
    }
    return limit;
  }
}
