import { randomBytes } from "node:crypto";
import { hostname } from "node:os";
import type { GroupConfig } from "./config.js";
import { closed, expected, hasReason, isOutage } from "./errors.js";
import type { EventRetry } from "./messages.js";
import type { Requests } from "./requests.js";
import { readPosition } from "./subscriptions.js";
import { monotonic, Notifier, sleep } from "./waiting.js";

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

/** A member's heartbeats. Once removed, it joins again at its next poll, with a new ID that fences its requests. */
export class Session {
  latest = newMembership();
  error: unknown;
  #acked = this.latest;
  #beat = new AbortController();
  /** When the last poll ended. None during a poll. */
  idleSince: number | undefined;
  /** The events that a processor is retrying, which each heartbeat reports. */
  retries: Record<number, EventRetry> = {};
  #streamId = 0;
  /** The only member whose instance this one may take. */
  #replaces = "";
  #removals = 0;
  /** After a removal it asks for a release timeout that covers this, or slow members would remove each other in turn. */
  #longestIdleMs = 0;

  constructor(
    private readonly requests: Requests,
    private readonly config: GroupConfig,
    private readonly changed: Notifier,
  ) {}

  async join(streamId: number): Promise<void> {
    this.#streamId = streamId;
    while (!this.latest.generation) this.latest = await this.#heartbeat();
    this.idleSince = monotonic();
  }

  beginPoll(): void {
    this.#longestIdleMs = Math.max(this.#longestIdleMs, this.#idleMs());
    this.idleSince = undefined;
  }

  #idleMs(): number {
    return this.idleSince === undefined ? 0 : Math.min(Math.floor(monotonic() - this.idleSince), 2 ** 31);
  }

  async run(): Promise<void> {
    while (!this.error) {
      this.#beat = new AbortController();
      const known = this.latest;
      try {
        if (this.#acked.member !== known.member) {
          this.requests.router.checkOpen();
          await new Notifier().wait(HEARTBEAT_HOLD_MAX, this.#beat.signal);
          continue;
        }
        const assigned = await this.#heartbeat();
        if (assigned.generation > known.generation) this.latest = assigned;
        // An older assignment comes from a coordinator that has lost its leadership.
        if (assigned.generation < known.generation) await sleep(RETRY_DELAY);
      } catch (error) {
        if (this.#beat.signal.aborted) continue;
        if (isOutage(error)) await sleep(RETRY_DELAY);
        else if (hasReason(error, "unknown_member")) this.#noteRemoval();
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

  #noteRemoval(): void {
    this.#replaces = this.latest.member;
    this.#removals++;
    this.latest = newMembership();
  }

  async #heartbeat(): Promise<Membership> {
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
    const neededMs = Math.min(2 * this.#longestIdleMs, releaseTimeoutMs * 10 ** Math.min(this.#removals, 10), 2 ** 31);
    const heartbeat = {
      member,
      client: { id: name, host: hostname() },
      stream,
      streamId: generation ? undefined : this.#streamId,
      start: generation ? undefined : readPosition(0, this.config.start ?? "oldest"),
      replaces: this.#replaces,
      isRejoin: this.#removals > 0,
      idleMs: this.#idleMs(),
      retries: this.retries,
      instance,
      partitions: [...partitions],
      sessionTimeoutMs: Math.ceil(sessionTimeoutMs),
      releaseTimeoutMs: Math.ceil(Math.max(releaseTimeoutMs, neededMs)),
      knownGeneration: generation,
      ackedGeneration: this.#acked.member === member ? this.#acked.generation : 0,
    };
    const options = { holdMs: Math.min(sessionTimeoutMs / 4, HEARTBEAT_HOLD_MAX), signal: this.#beat.signal };
    const assigned = expected((await this.requests.group({ group, heartbeat }, options)).assigned);
    this.#replaces = assigned.instanceHolder || this.#replaces;
    const owned = Object.entries(assigned.partitions).map(([partition, since]) => [Number(partition), since] as const);
    return { member, generation: assigned.generation, partitions: new Map(owned) };
  }
}
