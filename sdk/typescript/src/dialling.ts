/** Finds a name's addresses, and tries several. Neither a silent name server nor a dead address may stop a client. */

import { randomInt } from "node:crypto";
import { lookup } from "node:dns/promises";
import { isIP } from "node:net";
import { monotonic, Notifier } from "./waiting.js";

/** How long a look-up may take before the name's last addresses are used. */
const LOOKUP_TIMEOUT = 100;
/** The limit for a name with no addresses yet. A resolver waits 5 s for each silent server. */
const FIRST_LOOKUP_TIMEOUT = 30_000;
/** How long to wait for one seed or address before trying the next as well. */
const NEXT_ATTEMPT_DELAY = 250;

interface Name {
  last?: string[];
  /** How many look-ups have succeeded. */
  answers: number;
  failure?: unknown;
  /** When the running look-up began. It outlives its callers, so that the next one has its answer. */
  began?: number | undefined;
  ended: Notifier;
}

/** Each host that this process has dialled. */
const names = new Map<string, Name>();

export function split(address: string): { host: string; port: number } {
  const [, host, port] = /^\[?(.+?)\]?:(\d+)$/.exec(address) ?? [];
  if (!host) throw new Error("the address is not a host:port");
  return { host, port: Number(port) };
}

async function lookUp(host: string, name: Name): Promise<void> {
  try {
    name.last = (await lookup(host, { all: true })).map((it) => it.address);
    name.answers++;
  } catch (error) {
    name.failure = error;
  }
  name.began = undefined;
  name.ended.notify();
}

/**
 * The IP addresses of a `host:port`. If the look-up is slow or fails, they are the last that it had. An old one is
 * safe, because a connection names the node that it is meant for. One to a seed names none, and an old address may
 * belong to another cluster by now, so a seed waits for its look-up.
 */
export async function resolveHost(address: string, signal?: AbortSignal, { isSeed = false } = {}): Promise<string[]> {
  const { host } = split(address);
  if (isIP(host)) return [host];
  const name = names.get(host) ?? { answers: 0, ended: new Notifier() };
  const { answers } = name;
  names.set(host, name);
  if (name.began === undefined) {
    name.began = monotonic();
    void lookUp(host, name);
  }
  const left = name.began + (name.last && !isSeed ? LOOKUP_TIMEOUT : FIRST_LOOKUP_TIMEOUT) - monotonic();
  if (left > 0) await name.ended.wait(left, signal);
  if (!name.last || (isSeed && name.answers === answers)) throw name.failure ?? new Error("no name server answered");
  return name.last;
}

/**
 * Tries the candidates in a random order. The next begins when one fails or is slow. The first success aborts the
 * others, and a later one is discarded. If all fail, it throws the last failure.
 */
export async function firstSuccess<C, T>(
  candidates: readonly C[],
  signal: AbortSignal | undefined,
  attempt: (candidate: C, signal: AbortSignal) => Promise<T>,
  discard: (late: T) => void = () => {},
): Promise<T> {
  const [untried, ended, rest] = [[...candidates], new Notifier(), new AbortController()];
  const failures: unknown[] = [];
  const successes: T[] = [];
  while (!successes.length && failures.length < candidates.length && !signal?.aborted) {
    for (const candidate of untried.splice(randomInt(untried.length || 1), 1)) {
      attempt(candidate, rest.signal)
        .then(
          (it) => (successes.length || rest.signal.aborted ? discard(it) : successes.push(it)),
          (error) => failures.push(error),
        )
        .then(() => ended.notify());
    }
    await ended.wait(NEXT_ATTEMPT_DELAY, signal);
  }
  rest.abort();
  for (const success of successes) return success;
  throw failures.at(-1) ?? signal?.reason;
}
