/** Gets a map from any one of the servers. */

import { randomInt } from "node:crypto";
import { describeFrame } from "./codec.js";
import type { Config } from "./config.js";
import { dial, PIPELINE_OPENING } from "./connection.js";
import { hasReason, unauthenticated, unavailable } from "./errors.js";
import type * as pb from "./messages.js";
import { monotonic, Notifier } from "./waiting.js";

const NEXT_SEED_DELAY = 250;

export interface FirstDescription {
  description: pb.ClusterDescription;
  map: pb.ClusterMap;
  askedAt: number;
}

/** It fails once every server has failed. */
export async function describeAny(config: Config, signal?: AbortSignal): Promise<FirstDescription> {
  const [untried, ended, rest] = [[...config.servers], new Notifier(), new AbortController()];
  const failures: [string, unknown][] = [];
  const answers: FirstDescription[] = [];
  while (!answers.length && failures.length < config.servers.length && !signal?.aborted) {
    for (const address of untried.splice(randomInt(untried.length || 1), 1)) {
      describe(config, address, rest.signal)
        .then(
          (answer) => answers.push(answer),
          (error) => failures.push([address, error]),
        )
        .then(() => ended.notify());
    }
    await ended.wait(NEXT_SEED_DELAY, signal);
  }
  rest.abort();
  if (answers[0]) return answers[0];
  if (failures.some(([, error]) => hasReason(error, "unauthenticated"))) throw unauthenticated();
  const hint = config.tls ? "" : " (a secured cluster needs TLS)";
  throw unavailable(`no server responded${hint}: ${failures.map((it) => it.join(": ")).join("; ")}`);
}

async function describe(config: Config, address: string, signal: AbortSignal): Promise<FirstDescription> {
  const connection = await dial(config, address, Buffer.alloc(0), signal);
  const askedAt = monotonic();
  const { description } = await connection.within(
    config.timeoutMs,
    signal,
    connection.exchange(PIPELINE_OPENING, describeFrame(0n)),
  );
  connection.close();
  if (!description?.map) throw new Error("the node has no map yet");
  return { description, map: description.map, askedAt };
}
