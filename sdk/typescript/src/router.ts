/**
 * Caches the map and each Raft group's leader, and owns the pipelines.
 *
 * Any of its beliefs may be stale. A wrong one costs a refusal or a wait, but never a wrong result.
 */

import { setMaxListeners } from "node:events";
import { IdClock } from "./clock.js";
import { ClusterMap, CONTROL } from "./cluster-map.js";
import { describeFrame } from "./codec.js";
import type { Settings } from "./config.js";
import type { Connection } from "./connection.js";
import { Detours } from "./detours.js";
import { closed, hasReason, type NotAttemptedError, unauthenticated, unavailable } from "./errors.js";
import type * as pb from "./messages.js";
import { Pipeline } from "./pipeline.js";
import { describeAny, type FirstDescription } from "./seeds.js";
import { Shares } from "./shares.js";
import { monotonic, Notifier } from "./waiting.js";

const SEEDS_PERIOD = 1000;

export interface Node {
  readonly id: number;
  /** Set from when the node goes silent or its connection fails, until it responds. */
  suspectedAt?: number;
  /** When a search for a detour may next begin. A response unsets it. */
  searchDue?: number;
  pipeline?: Pipeline;
  dialingSince?: number;
  refreshingSince?: number;
  lastAsked: number;
}

export class Router {
  map: ClusterMap;
  readonly clock = new IdClock();
  readonly shares = new Shares();
  readonly nodes = new Map<number, Node>();
  /** Tells a call that waits to look again. */
  readonly changed = new Notifier();
  /** The candidates for the monitor's next round of refreshes. */
  readonly requested = new Set<number>();
  /** Wakes the monitor. */
  readonly hasWork = new Notifier();
  readonly #closer = new AbortController();
  readonly closing: AbortSignal = this.#closer.signal;
  readonly #leaders = new Map<number, number>();
  /** The highest term in which each group is known to have had a leader. */
  readonly #terms = new Map<number, bigint>();
  /** The nodes that have refused the token since any node last accepted it. */
  readonly #refusedBy = new Set<number>();
  readonly #detours = new Detours(this);
  #lastFailure: unknown;
  #askSeedsAt = 0;

  constructor(
    readonly config: Settings,
    first: FirstDescription,
  ) {
    setMaxListeners(0, this.closing);
    this.map = new ClusterMap(first.map);
    this.#followMap();
    this.#applyDescription(first.description, first.askedAt);
  }

  close(): void {
    this.#closer.abort();
    for (const node of this.nodes.values()) node.pipeline?.connection.close();
    this.changed.notify();
    this.hasWork.notify();
  }

  checkOpen(): void {
    if (this.closing.aborted) throw closed("client");
  }

  /** None if the leader is unknown, retired or suspected. */
  leader(group: number): Node | undefined {
    return this.#ifHealthy(this.#leaders.get(group) ?? 0);
  }

  /** Requests a refresh if there is no usable leader. It throws if the token has been refused. */
  findLeader(group: number): Node | undefined {
    const node = this.leader(group);
    if (!node) {
      this.requestRefresh(group);
      // One node may be cut off, and not know of a new token.
      if (this.#refusedBy.size >= (this.nodes.size > 1 ? 2 : 1)) throw unauthenticated();
    }
    return node;
  }

  chooseFollower(group: number, leader: number, preferred?: number): number | undefined {
    // The leader's preference comes first. It may be a relay, which has no replica.
    return [preferred ?? 0, ...this.map.replicas(group)].find((id) => id !== leader && this.#ifHealthy(id));
  }

  /** Handles `not_leader`. Leaderships tend to move together, so it refreshes from the sender too. */
  redirect(sender: number, group: number, hint = 0): void {
    if (this.#leaders.get(group) !== sender) return;
    this.#leaders.set(group, hint === sender ? 0 : hint);
    this.request(sender);
    this.changed.notify();
  }

  suspect(id: number): void {
    const node = this.#ifHealthy(id);
    if (!node) return;
    node.suspectedAt = monotonic();
    this.request(id);
    this.changed.notify();
  }

  request(id: number): void {
    if (this.nodes.has(id)) this.requested.add(id);
    this.hasWork.notify();
  }

  /** A caller that still needs a refresh after the next round must ask again. */
  requestRefresh(group: number): void {
    const replicas = this.map.replicas(group);
    for (const id of replicas.some((it) => this.#ifHealthy(it)) ? replicas : this.nodes.keys()) this.requested.add(id);
    // A leader that is leaving the group is no replica, and only its own response ends a suspicion.
    this.request(this.#leaders.get(group) ?? 0);
  }

  async refreshUntil(holds: () => boolean, deadline: number): Promise<void> {
    while (!holds()) {
      this.checkOpen();
      if (monotonic() >= deadline) throw this.unavailable();
      this.requestRefresh(CONTROL);
      await this.changed.wait(deadline - monotonic());
    }
  }

  /** Its detail helps a client that reaches its seed, but not the addresses that nodes advertise. */
  unavailable(): NotAttemptedError {
    const cause = this.#lastFailure ? `, and the last connection failed with ${this.#lastFailure}` : "";
    return unavailable(`no leader responded in time${cause}`);
  }

  /** Asks the node to describe the cluster, unless it has been asked and has not responded. */
  refresh(node: Node): void {
    node.lastAsked = monotonic();
    if (!node.pipeline) {
      this.connect(node);
    } else if (node.refreshingSince === undefined) {
      node.refreshingSince = node.lastAsked;
      node.pipeline.connection.socket.write(describeFrame(this.map.version));
      this.hasWork.notify();
    }
  }

  /** If every node of the map is suspected, a seed's name may lead to wherever they have gone. */
  async askSeedsIfLost(): Promise<void> {
    if (monotonic() < this.#askSeedsAt || [...this.nodes.keys()].some((it) => this.#ifHealthy(it))) return;
    this.#askSeedsAt = Infinity;
    const answer = await describeAny(this.config, this.closing).catch(() => undefined);
    if (answer) this.#applyDescription(answer.description, answer.askedAt);
    this.#askSeedsAt = monotonic() + SEEDS_PERIOD;
    this.changed.notify();
  }

  connect(node: Node): void {
    if (node.pipeline || node.dialingSince !== undefined || this.closing.aborted) return;
    node.dialingSince = monotonic();
    this.hasWork.notify();
    this.dial(node.id, this.closing).then(
      (it) => this.#connected(node, it),
      (error) => this.#disconnected(node, error),
    );
  }

  dial(id: number, signal: AbortSignal): Promise<Connection> {
    return this.#detours.dial(id, signal);
  }

  seekDetours(now: number): void {
    for (const id of new Set(this.#leaders.values())) {
      const leader = this.nodes.get(id);
      if (leader?.suspectedAt !== undefined) this.#detours.seek(leader, now);
    }
  }

  #ifHealthy(id: number): Node | undefined {
    const node = this.nodes.get(id);
    return node?.suspectedAt === undefined ? node : undefined;
  }

  #connected(node: Node, connection: Connection): void {
    node.pipeline = new Pipeline(connection, (response) => this.#learn(node, response));
    node.dialingSince = undefined;
    connection.onClose = (failure) => this.#disconnected(node, failure);
    if (this.closing.aborted || this.nodes.get(node.id) !== node) {
      connection.close();
      return;
    }
    this.#refusedBy.clear();
    this.refresh(node);
    this.changed.notify();
  }

  #disconnected(node: Node, failure: unknown): void {
    for (const id of node.pipeline?.inFlight.keys() ?? []) node.pipeline?.finish(id, "interrupted");
    this.#lastFailure = failure;
    node.pipeline = node.dialingSince = node.refreshingSince = undefined;
    node.suspectedAt = monotonic();
    if (hasReason(failure, "unauthenticated")) this.#refusedBy.add(node.id);
    this.changed.notify();
  }

  #learn(sender: Node, response: pb.CallResponse): void {
    sender.suspectedAt = sender.searchDue = undefined;
    if (response.description) {
      const askedAt = sender.refreshingSince ?? -Infinity;
      sender.refreshingSince = this.#lastFailure = undefined;
      this.#applyDescription(response.description, askedAt);
    }
    if (response.leaderUpdates) this.shares.learn(response.leaderUpdates);
    for (const { partition: group = CONTROL, leader, term } of response.leaderUpdates?.leaders ?? []) {
      if (!leader || term <= (this.#terms.get(group) ?? 0n)) continue;
      this.#leaders.set(group, leader);
      this.#terms.set(group, term);
      // A node that has just won an election is alive.
      const winner = this.nodes.get(leader);
      if (winner) winner.suspectedAt = undefined;
    }
    this.changed.notify();
  }

  #applyDescription(description: pb.ClusterDescription, askedAt: number): void {
    const { cluster, map, timeMs, node: sender } = description;
    if (cluster !== this.map.cluster) return;
    if (map && map.version > this.map.version) {
      this.map = new ClusterMap(map);
      this.#followMap();
    }
    if (timeMs !== undefined) this.clock.observe(Number(timeMs), askedAt);
    for (const { partition: group = CONTROL, leader = 0, term } of description.leaders) {
      const known = this.#terms.get(group) ?? 0n;
      // A follower's report counts only for a newer term, because it may not know that its leader has died. A
      // node's report about itself counts unless a better candidate is known.
      if ((leader && term > known) || (leader === sender && !this.leader(group))) {
        this.#leaders.set(group, leader);
        this.#terms.set(group, term);
      } else if (term === known && this.#leaders.get(group) === sender) {
        this.#leaders.set(group, leader);
      }
    }
  }

  #followMap(): void {
    for (const [group, [first]] of this.map.placements) {
      if (first && !this.#leaders.has(group)) this.#leaders.set(group, first);
    }
    for (const id of this.map.addresses.keys()) {
      if (!this.nodes.has(id)) this.nodes.set(id, { id, lastAsked: 0 });
    }
    for (const node of this.nodes.values()) {
      if (this.map.addresses.has(node.id)) continue;
      this.nodes.delete(node.id);
      node.pipeline?.connection.close();
    }
  }
}
