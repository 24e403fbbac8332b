/** The settings of a client, of a group's member, and of a processor. */

import { readFileSync, statSync } from "node:fs";
import { resolve } from "node:path";
import type { ConnectionOptions } from "node:tls";
import { checkStart, ifGiven, type Start, toPartition } from "./values.js";
import { TIMER_MAX } from "./waiting.js";

export interface Config {
  /** The `host:port` of some of the cluster's nodes. The default is `KORE_SERVERS`, or `127.0.0.1:7420`. */
  servers: readonly string[];
  /**
   * A secured cluster's `ca.crt`. The default is `KORE_CA`. Each new connection reads it again, so it can be replaced
   * while the client runs.
   */
  caFile: string;
  /** Fixed settings of TLS. They take the place of `KORE_CA`, and add to a `caFile` that is given. */
  tls: ConnectionOptions | false;
  /**
   * The file of the token to log in with. The default is `KORE_TOKEN_FILE`. It is read like `caFile`, but a token of
   * another user than the first is ignored.
   */
  tokenFile: string;
  /** A fixed token, which takes the place of `tokenFile`. The default is `KORE_TOKEN`. */
  token: string;
  /** The limit on each call, with its retries. The default is 5 seconds. */
  timeoutMs: number;
  /** Hears of failures that the library works around, such as a handler's. The default is `console.warn`. */
  onWarning: (message: string, cause: unknown) => void;
}

/** What a client keeps of its `Config`. */
export interface Settings extends Pick<Config, "servers" | "timeoutMs" | "onWarning"> {
  /** These give what a new connection needs. */
  tls: (() => ConnectionOptions) | false;
  token: () => string;
}

const TOKEN = /^kore_(\S+)_[0-9a-f]{64}$/;

/**
 * Passes only tokens of the first one's user. Each user has its own request IDs, so a batch that was sent again as
 * another would run again.
 */
function tokensOfOneUser(onWarning: Config["onWarning"]): Pick<RegExp, "test"> {
  let first: string | undefined;
  const test = (text: string) => {
    if (!text.trim()) return false;
    const user = TOKEN.exec(text.trim())?.[1];
    first ??= user;
    if (user !== first) onWarning(`the token file has no token of ${first}`, "restart to change users");
    return user === first;
  };
  return { test };
}

/**
 * It throws unless the file is sound now. Its function reads the file again at each call, and returns what that held
 * when it was last sound. A file that is being rewritten may be missing or empty.
 */
function follow(name: string, sound: Pick<RegExp, "test">, expected: string): () => string {
  if (TOKEN.test(name.trim())) throw new TypeError("the setting of a file holds a token, and not the name of a file");
  const path = resolve(name);
  const read = () => {
    const text = readFileSync(path, "utf8");
    if (!sound.test(text)) throw new TypeError(`${path} has no ${expected}`);
    return text;
  };
  let last = read();
  return () => {
    try {
      // A pipe would be empty the second time, or block.
      if (statSync(path).isFile()) last = read();
    } catch {
      // The last sound text stays.
    }
    return last;
  };
}

export function withDefaults(given: Partial<Config>): Settings {
  const { KORE_SERVERS, KORE_CA, KORE_TOKEN, KORE_TOKEN_FILE } = process.env;
  const {
    servers = (KORE_SERVERS || "127.0.0.1:7420").split(",").map((it) => it.trim()),
    tls,
    caFile = tls === undefined ? KORE_CA : "",
    token = given.tokenFile ? "" : KORE_TOKEN,
    tokenFile = given.token === undefined ? KORE_TOKEN_FILE : "",
    timeoutMs = 5000,
    onWarning = (message, cause) => console.warn("kore: %s:", message, cause),
  } = given;
  if (!Array.isArray(servers) || !servers.length)
    throw new TypeError("servers must be an array with at least one host:port");
  const currentToken = tokenFile && !token ? follow(tokenFile, tokensOfOneUser(onWarning), "token") : () => token ?? "";
  const ca = caFile && follow(caFile, /-----END [A-Z0-9 ]*CERTIFICATE-----/, "certificate");
  if ((token || tokenFile) && !tls && !ca)
    throw new TypeError("a token is never sent without TLS, so set caFile or KORE_CA");
  checkRange(1, { timeoutMs });
  const currentTls = ca ? () => ({ ca: ca(), ...tls }) : !!tls && (() => tls);
  return { servers, tls: currentTls, token: currentToken, timeoutMs, onWarning };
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
