/**
 * Keeps a reader's partitions subscribed to their leaders, or to the followers that the leaders name.
 *
 * - A page is accepted only from its partition's current subscription, and only if it begins where the previous
 *   page ended. So no failover can skip or repeat an event.
 * - A silent leader may only be slow. It loses a partition only once another node leads it.
 */

import { frame, refusalOf } from "./codec.js";
import { type Connection, TAIL_OPENING } from "./connection.js";
import { closed, isOutage, NotAttemptedError, unavailable } from "./errors.js";
import * as pb from "./messages.js";
import type { Requests } from "./requests.js";
import type { Router } from "./router.js";
import type { Start } from "./values.js";
import { monotonic, Notifier, SILENCE_TIMEOUT, STALL_THRESHOLD, sleep } from "./waiting.js";

const ASSIGN_PERIOD = 10;
const SILENCE_CHECK_PERIOD = 50;
/** After this, a subscription has missed a keep-alive, and its partitions move if they have other leaders. */
const QUIET_AFTER = 150;
const DEAD_AFTER = 10_000;
/** Partitions that move to a node get a new subscription. Beyond this many on one node, they are merged. */
const PER_NODE_MAX = 4;
/** The bound on what is read ahead of the application, but for the last read of each socket. */
const QUEUED_BYTES_MAX = 1 << 20;
const PAGE_OVERHEAD_BYTES = 256;

export interface Reading {
  info: pb.StreamInfo;
  starts: ReadonlyMap<number, Start>;
  /** New partitions are read too. */
  isWhole?: boolean;
  /** The stream is from a map that the control group did not confirm. */
  mayBeStale?: boolean;
}

interface Subscription {
  readonly node: number;
  readonly isFollower: boolean;
  readonly partitions: Set<number>;
  readonly openedAt: number;
  readonly dialing: AbortController;
  connection?: Connection;
  isSilent?: boolean;
}

export function readPosition(partition: number, start: Start): pb.ReadPosition {
  if (typeof start === "bigint") return { partition, offset: start };
  if (start === "end") return { partition, end: {} };
  return { partition, timeMs: start === "oldest" ? 0n : BigInt(Math.max(start.getTime(), 0)) };
}

export function tailOpening(stream: pb.StreamInfo, starts: [number, Start][], followerRead: boolean): Buffer {
  const from = starts.map(([partition, start]) => readPosition(partition, start));
  const request = { stream: stream.name, streamId: stream.id, from, decoded: false, direct: true, followerRead };
  return Buffer.concat([TAIL_OPENING, frame(pb.TailRequest.encode(request).finish())]);
}

export class Subscriptions {
  readonly #router: Router;
  /** Each becomes an offset at its partition's first page. */
  readonly #positions: Map<number, Start>;
  readonly #open = new Set<Subscription>();
  readonly #servedBy = new Map<number, Subscription>();
  /** The node to try next for a partition, in place of its leader. */
  readonly #followers = new Map<number, number>();
  readonly #hasMoved = new Notifier();
  #pages: pb.Page[] = [];
  #queuedBytes = 0;
  #isPaused = false;
  #hasHadPage = false;
  /** Silence before this does not count, because this process was stalled or was not reading. */
  #listeningSince = 0;
  #isStreamInDoubt = false;
  #error: unknown;

  /** `ready` is notified when `take` may have something new. */
  constructor(
    private readonly requests: Requests,
    private readonly reading: Reading,
    private readonly ready: Notifier,
  ) {
    this.#router = requests.router;
    this.#positions = new Map(reading.starts);
    // A reader that is replaced at once dials nobody.
    queueMicrotask(() => this.#run().catch((error) => this.#end(error)));
  }

  /** Returns all the pages that have arrived. If there are none, it throws any error. */
  take(): pb.Page[] {
    const pages = this.#pages;
    [this.#pages, this.#queuedBytes] = [[], 0];
    if (this.#isPaused) this.#setPaused(false);
    if (!pages.length && this.#error) throw this.#error;
    return pages;
  }

  close(cause: unknown = closed("reader")): void {
    this.#pages = [];
    this.#error = cause;
    this.#end(cause);
  }

  #end(error: unknown): void {
    this.#error ??= error;
    for (const subscription of this.#open) this.#drop(subscription);
    this.ready.notify();
  }

  async #run(): Promise<void> {
    while (!this.#error) {
      this.#router.checkOpen();
      const isSettled = this.#assign();
      const due = monotonic() + SILENCE_CHECK_PERIOD;
      if (isSettled) await this.#hasMoved.wait(SILENCE_CHECK_PERIOD - ASSIGN_PERIOD);
      await sleep(ASSIGN_PERIOD);
      if (this.#isStreamInDoubt) await this.#checkStream();
      if (monotonic() - due > STALL_THRESHOLD) this.#listeningSince = monotonic();
    }
  }

  /** Either the stream has been dropped, or a node's map does not have it yet. */
  async #checkStream(): Promise<void> {
    const { info, mayBeStale } = this.reading;
    this.#isStreamInDoubt = false;
    try {
      if ((await this.requests.latestMap()).stream(info.name).id === info.id) return;
    } catch (error) {
      if (isOutage(error)) return;
      throw error;
    }
    // The name may have been another stream's since before the tail was opened.
    if (mayBeStale && !this.#hasHadPage) throw unavailable("the tail was opened by a stale map");
    throw new NotAttemptedError("unknown_stream", info.name);
  }

  /** Subscribes each partition that needs it. Returns whether all have a live subscription. */
  #assign(): boolean {
    const wanting = this.#isPaused ? [] : [...this.#open].flatMap((it) => this.#reviewSilence(it));
    if (this.#servedBy.size < this.#positions.size) {
      for (const partition of this.#positions.keys()) if (!this.#servedBy.has(partition)) wanting.push(partition);
    }
    const [toLeaders, toFollowers] = [new Map<number, Set<number>>(), new Map<number, Set<number>>()];
    for (const partition of wanting) {
      const [current, follower] = [this.#servedBy.get(partition), this.#followers.get(partition)];
      const node = follower ?? this.#router.findLeader(this.#group(partition))?.id;
      const arrivals = this.#followers.delete(partition) ? toFollowers : toLeaders;
      if (node === undefined) continue;
      if (follower || current?.node !== node) arrivals.set(node, (arrivals.get(node) ?? new Set()).add(partition));
      else if (current.isSilent) this.#router.requestRefresh(this.#group(partition));
    }
    for (const [node, partitions] of toLeaders) this.#subscribe(node, false, partitions);
    for (const [node, partitions] of toFollowers) this.#subscribe(node, true, partitions);
    return !wanting.length;
  }

  /** Drops a dead subscription, and returns the partitions of a quiet one. */
  #reviewSilence(it: Subscription): number[] {
    const silence = monotonic() - Math.max(it.connection?.lastHeard ?? it.openedAt, this.#listeningSince);
    if (silence >= SILENCE_TIMEOUT && !it.isSilent) this.#router.suspect(it.node);
    it.isSilent = silence >= SILENCE_TIMEOUT;
    if (silence >= (it.isFollower ? SILENCE_TIMEOUT : DEAD_AFTER)) this.#drop(it);
    return silence >= QUIET_AFTER && !it.isFollower ? [...it.partitions] : [];
  }

  #subscribe(node: number, isFollower: boolean, partitions: Set<number>): void {
    const siblings = [...this.#open].filter((it) => it.node === node && it.isFollower === isFollower);
    if (siblings.length >= PER_NODE_MAX) {
      for (const partition of siblings.flatMap((it) => [...it.partitions])) partitions.add(partition);
    }
    const subscription = { node, isFollower, partitions, openedAt: monotonic(), dialing: new AbortController() };
    for (const partition of partitions) {
      this.#release(partition);
      this.#servedBy.set(partition, subscription);
    }
    this.#open.add(subscription);
    this.#router.dial(node, subscription.dialing.signal).then(
      (it) => this.#connected(subscription, it),
      () => this.#lost(subscription),
    );
  }

  #connected(subscription: Subscription, connection: Connection): void {
    if (!this.#open.has(subscription)) {
      connection.close();
      return;
    }
    subscription.connection = connection;
    connection.onFrame = (message) => this.#receive(subscription, pb.Push.decode(message));
    connection.onClose = () => this.#lost(subscription);
    const starts = [...this.#positions].filter(([partition]) => subscription.partitions.has(partition));
    connection.socket.write(tailOpening(this.reading.info, starts, subscription.isFollower));
    if (this.#isPaused) connection.socket.pause();
  }

  #receive(subscription: Subscription, push: pb.Push): void {
    while (this.reading.isWhole && this.#positions.size < push.partitions) {
      this.#positions.set(this.#positions.size, 0n);
      this.#hasMoved.notify();
    }
    for (const page of push.pages) {
      if (!subscription.partitions.has(page.partition)) continue;
      const position = this.#positions.get(page.partition);
      if ((typeof position === "bigint" && position !== page.firstOffset) || page.nextOffset < page.firstOffset) {
        this.#drop(subscription);
        continue;
      }
      this.#positions.set(page.partition, page.nextOffset);
      this.#hasHadPage = true;
      this.#pages.push(page);
      this.#queuedBytes += page.batches.length + PAGE_OVERHEAD_BYTES;
    }
    if (this.#pages.length) this.ready.notify();
    if (this.#queuedBytes >= QUEUED_BYTES_MAX && !this.#isPaused) this.#setPaused(true);
    for (const stop of push.stops) if (subscription.partitions.has(stop.partition)) this.#stop(subscription, stop);
  }

  #stop({ node, isFollower }: Subscription, stop: pb.PartitionStop): void {
    const [refusal, group] = [refusalOf(stop.reason ?? {}), this.#group(stop.partition)];
    this.#release(stop.partition);
    if (refusal.reason === "busy" && !isFollower) {
      const follower = this.#router.chooseFollower(group, node, stop.preferredFollower);
      if (follower) this.#followers.set(stop.partition, follower);
    } else if (refusal.reason === "not_leader") {
      this.#router.redirect(node, group, stop.reason?.notLeader?.leader);
    } else if (refusal.reason === "unknown_stream") {
      this.#isStreamInDoubt = true;
    } else if (!refusal.retryable && refusal.reason !== "unknown_partition") {
      // An unknown partition is tried again, because a node's map may not have a new one yet.
      this.#end(refusal);
    }
  }

  #setPaused(isPaused: boolean): void {
    [this.#isPaused, this.#listeningSince] = [isPaused, monotonic()];
    for (const { connection } of this.#open) {
      if (isPaused) connection?.socket.pause();
      else connection?.socket.resume();
    }
  }

  #lost(subscription: Subscription): void {
    if (!this.#open.has(subscription)) return;
    this.#router.suspect(subscription.node);
    this.#drop(subscription);
  }

  #drop(subscription: Subscription): void {
    for (const partition of subscription.partitions) this.#release(partition);
  }

  /** Takes a partition from its subscription, and ends a subscription that has no other. */
  #release(partition: number): void {
    const subscription = this.#servedBy.get(partition);
    if (!subscription) return;
    this.#servedBy.delete(partition);
    this.#hasMoved.notify();
    subscription.partitions.delete(partition);
    if (subscription.partitions.size) return;
    this.#open.delete(subscription);
    subscription.dialing.abort();
    subscription.connection?.close();
  }

  #group(partition: number): number {
    return (this.reading.info.first + partition) % this.#router.map.partitions;
  }
}
