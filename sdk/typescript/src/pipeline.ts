/**
 * The calls in flight on one connection. Each copy that it accepts gets exactly one result.
 *
 * A node counts a call's timeout from its arrival. So the time that a call waits here is taken off its timeout, and
 * a call with none left is not sent.
 */

import { callHead } from "./codec.js";
import { type Connection, PIPELINE_OPENING } from "./connection.js";
import type { UnknownReason } from "./errors.js";
import { CallResponse } from "./messages.js";
import { monotonic } from "./waiting.js";

/** The bound on the calls that wait for a stalled socket. Further calls are busy. */
const UNSENT_BYTES_MAX = 64 << 20;

/** One copy of a request. */
export interface Attempt {
  /** A question that is not for a leader has none. */
  group?: number;
  body: Uint8Array;
  /** From when a response is expected. Only a long poll's is later than its sending. */
  due: number;
  /** When the node must give it up, which is before the client does. */
  ends: number;
  deadline: number;
  /** It is 0 unless a share limits the call. */
  ticket: number;
  /** Set for a get that the client will confirm itself. */
  unconfirmed?: boolean;
  /** Takes the response, or else the reason why none came. */
  resolve: (result: CallResponse | UnknownReason) => void;
}

export class Pipeline {
  readonly inFlight = new Map<number, Attempt>();
  /** Whether the node invites gets in one round trip. The next two say how it has served as their follower. */
  hasSpareCapacity = false;
  failedConfirmations = 0;
  excludedUntil = 0;
  readonly #unsent = new Map<number, Attempt>();
  #unsentBytes = 0;
  #lastId = 0;
  /** When the first call since the node last sent anything was made. It outlives calls with short timeouts. */
  #dueSince = 0;

  /** `learn` gets each response that answers no copy. */
  constructor(
    readonly connection: Connection,
    learn: (response: CallResponse) => void,
  ) {
    connection.onFrame = (message) => {
      const response = CallResponse.decode(message);
      this.hasSpareCapacity = response.hasSpareCapacity ?? this.hasSpareCapacity;
      if (!this.finish(Number(response.correlationId), response)) learn(response);
    };
    connection.socket.on("drain", () => this.#flush());
    connection.socket.write(PIPELINE_OPENING);
  }

  get isFull(): boolean {
    return this.#unsentBytes > UNSENT_BYTES_MAX;
  }

  /** The calls of one turn of the event loop share a system call. */
  send(attempt: Attempt, now: number): number {
    if (attempt.due === now && this.#dueSince <= this.connection.lastHeard) this.#dueSince = now;
    if (!this.#unsent.size) setImmediate(() => this.#flush());
    this.#lastId++;
    this.inFlight.set(this.#lastId, attempt);
    this.#unsent.set(this.#lastId, attempt);
    this.#unsentBytes += attempt.body.length;
    return this.#lastId;
  }

  finish(id: number, result: CallResponse | UnknownReason): boolean {
    const attempt = this.inFlight.get(id);
    if (attempt && this.#unsent.delete(id)) this.#unsentBytes -= attempt.body.length;
    attempt?.resolve(result);
    return this.inFlight.delete(id);
  }

  /** Since when the node has owed a response and sent nothing. It is infinite if the node owes none. */
  silentSince(): number {
    const heard = this.connection.lastHeard;
    let due = this.#dueSince > heard ? this.#dueSince : Infinity;
    for (const attempt of this.inFlight.values()) due = Math.min(due, attempt.due);
    return Math.max(due, heard);
  }

  #flush(): void {
    const { socket } = this.connection;
    const now = monotonic();
    socket.cork();
    for (const [id, { body, ends, ticket, unconfirmed }] of this.#unsent) {
      if (socket.writableNeedDrain) break;
      this.#unsent.delete(id);
      this.#unsentBytes -= body.length;
      if (ends <= now) continue;
      socket.write(callHead(id, Math.max(Math.floor(ends - now), 1), body.length, ticket, unconfirmed));
      socket.write(body);
    }
    socket.uncork();
  }
}
