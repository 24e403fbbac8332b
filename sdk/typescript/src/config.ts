/** The settings of a client, of a group's member, and of a processor. */

import { readFileSync } from "node:fs";
import type { ConnectionOptions } from "node:tls";
import { checkStart, ifGiven, type Start, toPartition } from "./values.js";
import { TIMER_MAX } from "./waiting.js";

export interface Config {
  /** The `host:port` of some of the cluster's nodes. The default is `KORE_SERVERS`, or `127.0.0.1:7420`. */
  servers: readonly string[];
  /** A secured cluster needs it. The default trusts only the file `KORE_CA`, if that is set. */
  tls: ConnectionOptions | false;
  /** The default is `KORE_TOKEN`, or what is in the file `KORE_TOKEN_FILE`. */
  token: string;
  /** The limit on each call, with its retries. The default is 5 seconds. */
  timeoutMs: number;
  /** Hears of failures that the library works around, such as a handler's. The default is `console.warn`. */
  onWarning: (message: string, cause: unknown) => void;
}

function readToken(path: string): string {
  if (/^kore_\S+_[0-9a-f]{64}$/.test(path.trim()))
    throw new TypeError("KORE_TOKEN_FILE holds a token, and not the name of a file");
  return readFileSync(path, "utf8");
}

export function withDefaults(given: Partial<Config>): Config {
  const { KORE_SERVERS, KORE_CA, KORE_TOKEN, KORE_TOKEN_FILE } = process.env;
  const {
    servers = (KORE_SERVERS || "127.0.0.1:7420").split(",").map((it) => it.trim()),
    tls = !!KORE_CA && { ca: readFileSync(KORE_CA) },
    token = KORE_TOKEN || (KORE_TOKEN_FILE ? readToken(KORE_TOKEN_FILE) : ""),
    timeoutMs = 5000,
    onWarning = (message, cause) => console.warn("kore: %s:", message, cause),
  } = given;
  if (!Array.isArray(servers) || !servers.length)
    throw new TypeError("servers must be an array with at least one host:port");
  if (token && !tls) throw new TypeError("a token is never sent without TLS, so set tls or KORE_CA");
  checkRange(1, { timeoutMs });
  return { servers, tls, token, timeoutMs, onWarning };
}

/** The settings of one member of a consumer group. */
export interface GroupConfig {
  group: string;
  stream: string;
  /** Describes the member to operators, like Kafka's `client.id`. */
  name?: string;
  /** Makes the member static. A new process with the same instance has its partitions at once. */
  instance?: string;
  /** Limits the group to some of the stream's. All members must give the same ones. */
  partitions?: readonly number[];
  /** Where the group begins in a partition that has no committed offset. The default is `"oldest"`. */
  start?: Start;
  /** How long a dead member keeps its partitions. The default is 10 seconds. */
  sessionTimeoutMs?: number;
  /** How long the member may go without polling, once another needs one of its partitions. The default is 30 seconds. */
  releaseTimeoutMs?: number;
  /** How often to commit, for at-least-once work. Each poll marks the one before as processed. */
  autoCommitMs?: number;
  /** The default is 1,000. */
  maxPollRecords?: number;
}

export function checkGroupConfig(config: GroupConfig): void {
  const { sessionTimeoutMs, releaseTimeoutMs, autoCommitMs, maxPollRecords } = config;
  checkRange(1, { sessionTimeoutMs, releaseTimeoutMs, autoCommitMs, maxPollRecords });
  ifGiven(config.start, checkStart);
  config.partitions?.forEach(toPartition);
}

/** What `process` does with an event that fails. */
export interface RetryPolicy {
  /**
   * The stream for the events that the handler gives up on. It must exist. If it has the default retention of seven
   * days, the processor changes that to for ever.
   */
  deadLetters: string;
  /** The wait after the first attempt, by default 100 ms. It doubles up to `backoffMaxMs`, by default 30 seconds. */
  backoffMs?: number;
  backoffMaxMs?: number;
}

export function policyWithDefaults(given: RetryPolicy): Required<RetryPolicy> {
  const { deadLetters, backoffMs = 100, backoffMaxMs = 30_000 } = given;
  if ("attempts" in given) throw new TypeError("there is no limit on attempts: a handler gives up with DeadLetter");
  checkRange(0, { backoffMs, backoffMaxMs });
  return { deadLetters, backoffMs, backoffMaxMs };
}

export function checkRange(least: number, settings: Record<string, number | undefined>): void {
  for (const [name, value] of Object.entries(settings)) {
    if (value !== undefined && !(typeof value === "number" && value >= least && value <= TIMER_MAX)) {
      throw new RangeError(`${name} must be a number from ${least} to ${TIMER_MAX}, and not ${value}`);
    }
  }
}
