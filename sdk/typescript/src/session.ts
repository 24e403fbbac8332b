import { randomBytes } from "node:crypto";
import { hostname } from "node:os";
import type { GroupConfig } from "./config.js";
import { closed, expected, hasReason, isOutage } from "./errors.js";
import type { Requests } from "./requests.js";
import { type Notifier, sleep } from "./waiting.js";

export const RETRY_DELAY = 50;
const HEARTBEAT_HOLD_MAX = 1000;

export interface Membership {
  readonly member: string;
  readonly generation: number;
  /** The generation in which each partition was assigned. */
  readonly partitions: ReadonlyMap<number, number>;
}

function newMembership(): Membership {
  return { member: randomBytes(8).toString("hex"), generation: 0, partitions: new Map() };
}

/** A member's heartbeats. One that has been removed joins again with a new ID, so its earlier requests are fenced. */
export class Session {
  latest = newMembership();
  error: unknown;
  #acked = this.latest;
  #beat = new AbortController();

  constructor(
    private readonly requests: Requests,
    private readonly config: GroupConfig,
    private readonly changed: Notifier,
  ) {}

  async join(streamId: number): Promise<void> {
    this.latest = await this.#heartbeat(streamId);
  }

  async run(): Promise<void> {
    while (!this.error) {
      this.#beat = new AbortController();
      const known = this.latest;
      try {
        const assigned = await this.#heartbeat();
        if (assigned.generation > known.generation) this.latest = assigned;
        // An older assignment comes from a coordinator that has lost its leadership.
        if (assigned.generation < known.generation) await sleep(RETRY_DELAY);
      } catch (error) {
        if (this.#beat.signal.aborted) continue;
        if (isOutage(error)) await sleep(RETRY_DELAY);
        else if (hasReason(error, "unknown_member")) this.latest = newMembership();
        else this.error = error;
      }
      if (this.error || this.latest !== known) this.changed.notify();
    }
  }

  /** Lets the coordinator give away the partitions that are not in the membership. */
  acknowledge(applied: Membership): void {
    this.#acked = applied;
    this.#beat.abort();
  }

  stop(): void {
    this.error ??= closed("consumer");
    this.#beat.abort();
  }

  async #heartbeat(streamId?: number): Promise<Membership> {
    const {
      group,
      stream,
      name,
      instance,
      partitions = [],
      sessionTimeoutMs = 10_000,
      releaseTimeoutMs = 30_000,
    } = this.config;
    const { member, generation } = this.latest;
    const heartbeat = {
      member,
      client: { id: name, host: hostname() },
      stream,
      streamId,
      instance,
      partitions: [...partitions],
      sessionTimeoutMs: Math.ceil(sessionTimeoutMs),
      releaseTimeoutMs: Math.ceil(releaseTimeoutMs),
      knownGeneration: generation,
      ackedGeneration: this.#acked.member === member ? this.#acked.generation : 0,
    };
    const options = { holdMs: Math.min(sessionTimeoutMs / 4, HEARTBEAT_HOLD_MAX), signal: this.#beat.signal };
    const assigned = expected((await this.requests.group({ group, heartbeat }, options)).assigned);
    const owned = Object.entries(assigned.partitions).map(([partition, since]) => [Number(partition), since] as const);
    return { member, generation: assigned.generation, partitions: new Map(owned) };
  }
}
