/** Maps keys, IDs and events to Raft groups. A group is a partition's number, or `CONTROL`. */

import { NotAttemptedError } from "./errors.js";
import * as pb from "./messages.js";
import { type Data, GeneratedId, type RequestId, toBytes } from "./values.js";

export const CONTROL = -1;

/** The hash of Kafka's Java client. */
export function murmur2(data: Buffer): number {
  const mix = (n: number) => Math.imul(n, 0x5bd1e995);
  const whole = data.length & ~3;
  let hash = 0x9747b28c ^ data.length;
  for (let at = 0; at < whole; at += 4) {
    const word = mix(data.readInt32LE(at));
    hash = mix(hash) ^ mix(word ^ (word >>> 24));
  }
  if (whole < data.length) hash = mix(hash ^ data.readUIntLE(whole, data.length - whole));
  hash = mix(hash ^ (hash >>> 13));
  return (hash ^ (hash >>> 15)) >>> 0;
}

export function partitionOf(data: Data, count: number): number {
  return (murmur2(toBytes(data)) & 0x7fffffff) % count;
}

/** What routing needs of one version of the metadata. A lookup throws if the map lacks a name. */
export class ClusterMap {
  readonly cluster: bigint;
  readonly version: bigint;
  readonly partitions: number;
  readonly raftGroups: number;
  readonly addresses: Map<number, string>;
  readonly placements: Map<number, number[]>;
  readonly tables: Set<string>;
  readonly streams: Map<string, pb.StreamInfo>;

  constructor(message: pb.ClusterMap) {
    const members = message.members.filter((it) => it.state !== pb.NodeState.NODE_STATE_RETIRED);
    this.cluster = message.cluster;
    this.version = message.version;
    this.partitions = message.settings?.partitions || 1;
    this.raftGroups = message.settings?.raftGroups || this.partitions;
    this.addresses = new Map(members.map((it) => [it.node, it.address]));
    this.placements = new Map(message.partitions.map((it, group) => [group, it.replicas]));
    this.placements.set(CONTROL, message.control?.replicas ?? []);
    this.tables = new Set(message.tables.map((it) => it.name));
    this.streams = new Map(message.streams.map((it) => [it.name, it]));
  }

  replicas(group: number): number[] {
    return this.placements.get(group) ?? [];
  }

  stream(name: string): pb.StreamInfo {
    const info = this.streams.get(name);
    if (!info) throw new NotAttemptedError("unknown_stream", name);
    return info;
  }

  groupOfName(name: Data): number {
    return partitionOf(name, this.partitions);
  }

  groupOfKey(key: pb.Key): number {
    return this.groupOfName(key.routingKey?.length ? key.routingKey : key.bytes);
  }

  groupOfId(id: RequestId): number {
    if (!(id instanceof GeneratedId)) return this.groupOfName(id.routingKey?.length ? id.routingKey : id.name);
    const partition = Number(id.high & 0xffffn);
    if (partition >= this.partitions) throw new NotAttemptedError("malformed", `the ID ${id} is of another cluster`);
    return partition;
  }

  groupOfPartition(stream: string, partition: number): number {
    const info = this.stream(stream);
    if (partition >= info.partitions) {
      throw new NotAttemptedError(
        "unknown_partition",
        `${stream} has ${info.partitions} partitions, and no partition ${partition}`,
      );
    }
    return (info.first + partition) % this.partitions;
  }

  /** Throws unless each partition that the batch names exists. Routing looks only at the first. */
  checkPartitions(batch: pb.Batch): void {
    for (const it of batch.events) this.groupOfPartition(it.stream, it.partition ?? 0);
    for (const { nextOffset } of batch.conditions) {
      if (nextOffset) this.groupOfPartition(nextOffset.stream, nextOffset.partition);
    }
    for (const commit of batch.offsetCommits) {
      for (const it of commit.partitions) this.groupOfPartition(commit.stream, it.partition);
    }
  }

  /** The batch's home, or if its stream is unknown, its ID's partition: it may have committed before a drop. */
  route(batch: pb.Batch, id: RequestId | undefined): number {
    try {
      return this.home(batch);
    } catch (error) {
      if (!id) throw error;
      return this.groupOfId(id);
    }
  }

  /** The partition that decides the batch. */
  home(batch: pb.Batch): number {
    const first = batch.events[0];
    if (first) {
      const { stream, partition, event } = first;
      const count = this.stream(stream).partitions;
      return this.groupOfPartition(stream, partition ?? partitionOf(event?.key ?? event?.value ?? "", count));
    }
    const key = batch.writes[0]?.key ?? batch.reads[0];
    if (key) return this.groupOfKey(key);
    if (batch.offsetCommits[0]) return this.groupOfName(batch.offsetCommits[0].group);
    const condition = batch.conditions[0];
    if (condition?.nextOffset)
      return this.groupOfPartition(condition.nextOffset.stream, condition.nextOffset.partition);
    if (condition?.key?.key) return this.groupOfKey(condition.key.key);
    throw new NotAttemptedError("malformed", "the batch is empty");
  }
}
