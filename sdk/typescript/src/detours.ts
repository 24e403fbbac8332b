/**
 * Reaches a leader through another node, which copies the bytes, while the direct link is broken.
 *
 * No dial waits for the search for such a detour, so a node's death shows as soon as ever.
 */

import { randomBytes, randomInt } from "node:crypto";
import { describeFrame } from "./codec.js";
import { type Connection, destination, dial, type Hop, PIPELINE_OPENING } from "./connection.js";
import { firstSuccess } from "./dialling.js";
import type { Node, Router } from "./router.js";
import { monotonic, sleep } from "./waiting.js";

const DETOUR_OPENING = Buffer.from("\x04detour1");
const CLAIM_OPENING = Buffer.from("\x05");
const NONCE_BYTES = 16;
const REQUEST_TIMEOUT = 10_000;

/** How long a leader is suspected, and sends nothing, before a search. An election takes less. */
const SEARCH_AFTER = 1000;
const SEARCH_PAUSE = 1000;
/** A search that is overdue by this much belongs to an earlier outage. */
const SEARCH_LAPSE = 3000;
/**
 * Searches that find no detour may come this often, after a burst of three. In an overloaded cluster every
 * client suspects many leaders.
 */
const VAIN_PERIOD = 10_000;
const VAIN_CREDIT = 20_000;
const VIAS_PER_SEARCH = 3;
const PROBE_TIMEOUT = 3000;
/** The least time in which the direct link may show that it works after all. */
const DIRECT_TIMEOUT_MIN = 500;
const RETURN_PERIOD = 5000;

interface Way {
  /** It is 0 for the direct link. */
  via: number;
  /** Each ends a dial or a connection. */
  closers: Set<() => void>;
}

/** Runs a task whose signal aborts with `parent`, or when its `abort` is called. */
async function abortable<T>(parent: AbortSignal, task: (signal: AbortSignal, abort: () => void) => Promise<T>) {
  const controller = new AbortController();
  const abort = () => controller.abort();
  parent.throwIfAborted();
  parent.addEventListener("abort", abort);
  try {
    return await task(controller.signal, abort);
  } finally {
    parent.removeEventListener("abort", abort);
  }
}

export class Detours {
  readonly #ways = new Map<number, Way>();
  #isSearching = false;
  #paidAt = -Infinity;

  constructor(private readonly router: Router) {}

  /** The dial fails, or the connection closes, when the way to the node changes. */
  dial(id: number, parent: AbortSignal): Promise<Connection> {
    const { via, closers } = this.#wayTo(id);
    return abortable(parent, async (signal, abort) => {
      closers.add(abort);
      const connection = await this.#dialBy(via, id, signal).finally(() => closers.delete(abort));
      const close = () => connection.close();
      if (signal.aborted) close();
      if (connection.failure) throw connection.failure;
      closers.add(close);
      connection.socket.once("close", () => closers.delete(close));
      return connection;
    });
  }

  /** Begins a search if one is due and none is running. Each round calls it for the suspected leaders. */
  seek(leader: Node, now: number): void {
    const due = leader.searchDue ?? -Infinity;
    if (now - due > SEARCH_LAPSE) {
      leader.searchDue = now + SEARCH_AFTER;
    } else if (now >= due && (this.#isSearching || this.#paidAt > now + VAIN_CREDIT)) {
      // So no leader always takes the next turn.
      leader.searchDue = now + randomInt(SEARCH_AFTER);
    } else if (now >= due) {
      this.#isSearching = true;
      void this.#search(leader);
    }
  }

  #wayTo(id: number): Way {
    const way = this.#ways.get(id) ?? { via: 0, closers: new Set() };
    this.#ways.set(id, way);
    return way;
  }

  async #dialBy(via: number, id: number, signal: AbortSignal): Promise<Connection> {
    const { config, map } = this.router;
    let hop: Hop | undefined;
    if (via) {
      const [node, nonce] = [Buffer.alloc(4), randomBytes(NONCE_BYTES)];
      node.writeUInt32BE(id);
      await this.#exchange(0, via, [DETOUR_OPENING, node, nonce], REQUEST_TIMEOUT, signal);
      hop = { address: map.addresses.get(via) ?? "", claim: Buffer.concat([CLAIM_OPENING, nonce]) };
    }
    return dial(config, map.addresses.get(id) ?? "", destination(map.cluster, id), signal, { hop });
  }

  /** Sends a request on a connection of its own, and throws unless the member accepts it in time. */
  #exchange(via: number, id: number, request: Buffer[], limit: number, parent: AbortSignal): Promise<void> {
    return abortable(parent, async (signal, abort) => {
      const timer = setTimeout(abort, limit);
      try {
        const connection = await this.#dialBy(via, id, signal);
        await connection.within(limit, signal, connection.exchange(...request));
        connection.close();
      } finally {
        clearTimeout(timer);
      }
    });
  }

  async #probe(via: number, id: number, limit = PROBE_TIMEOUT, signal = this.router.closing): Promise<number> {
    await this.#exchange(via, id, [PIPELINE_OPENING, describeFrame(this.router.map.version)], limit, signal);
    return via;
  }

  /** Takes a detour only if the node answers by it, and then does not answer directly. */
  async #search(node: Node): Promise<void> {
    const vias = [...this.router.nodes.values()].filter((it) => it.suspectedAt === undefined).map((it) => it.id);
    while (vias.length > VIAS_PER_SEARCH) vias.splice(randomInt(vias.length), 1);
    const probe = (via: number, signal: AbortSignal) => this.#probe(via, node.id, PROBE_TIMEOUT, signal);
    const began = monotonic();
    let via = await firstSuccess(vias, this.router.closing, probe).catch(() => 0);
    if (via && node.suspectedAt !== undefined) {
      via = await this.#probe(0, node.id, Math.max(DIRECT_TIMEOUT_MIN, 2 * (monotonic() - began))).catch(() => via);
    }
    this.#isSearching = false;
    node.searchDue = monotonic() + SEARCH_PAUSE;
    if (!via || this.#wayTo(node.id).via || node.suspectedAt === undefined) {
      this.#paidAt = Math.max(this.#paidAt, monotonic()) + VAIN_PERIOD;
    }
    if (node.suspectedAt !== undefined) this.#changeWay(node.id, via);
  }

  /** Closes the node's connections, so that its calls and tails all take the new way. */
  #changeWay(id: number, via: number): void {
    const old = this.#wayTo(id);
    if (old.via === via) return;
    this.#ways.set(id, { via, closers: new Set() });
    for (const close of old.closers) close();
    if (via) void this.#awaitDirectLink(id, this.#wayTo(id));
  }

  async #awaitDirectLink(id: number, detour: Way): Promise<void> {
    while (this.#wayTo(id) === detour && this.router.nodes.has(id) && !this.router.closing.aborted) {
      await sleep(RETURN_PERIOD, undefined, { ref: false });
      await this.#probe(0, id).then(
        () => this.#changeWay(id, 0),
        () => {},
      );
    }
  }
}
