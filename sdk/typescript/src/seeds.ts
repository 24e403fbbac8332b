/** Gets a map from any one of the servers. */

import { describeFrame } from "./codec.js";
import type { Settings } from "./config.js";
import { dial, PIPELINE_OPENING } from "./connection.js";
import { firstSuccess, resolveHost } from "./dialling.js";
import { hasReason, unauthenticated, unavailable } from "./errors.js";
import type * as pb from "./messages.js";
import { monotonic } from "./waiting.js";

export interface FirstDescription {
  description: pb.ClusterDescription;
  map: pb.ClusterMap;
  askedAt: number;
}

/** It fails once every server has failed. */
export async function describeAny(config: Settings, signal?: AbortSignal): Promise<FirstDescription> {
  const failures: [string, unknown][] = [];
  const describeSeed = async (address: string, signal: AbortSignal) => {
    const note = (error: unknown) => {
      failures.push([address, error]);
      throw error;
    };
    // Each address may be another node, so each counts as a seed.
    const ips = await resolveHost(address, signal, { isSeed: true }).catch(note);
    return firstSuccess(ips, signal, (ip, signal) => describe(config, address, ip, signal).catch(note));
  };
  const answer = await firstSuccess(config.servers, signal, describeSeed).catch(() => undefined);
  if (answer) return answer;
  if (failures.some(([, error]) => hasReason(error, "unauthenticated"))) throw unauthenticated();
  const hint = config.tls ? "" : " (a secured cluster needs TLS)";
  throw unavailable(`no server responded${hint}: ${failures.map((it) => it.join(": ")).join("; ")}`);
}

async function describe(config: Settings, address: string, ip: string, signal: AbortSignal): Promise<FirstDescription> {
  const connection = await dial(config, address, Buffer.alloc(0), signal, { ip });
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
