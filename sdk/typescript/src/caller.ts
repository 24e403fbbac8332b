/**
 * Runs a request across all its copies.
 *
 * - A call has one copy in flight, and every copy has the same bytes but for its options.
 * - Once any copy may have run, only a final response settles it. Any other ending is unknown.
 */

import { randomBytes } from "node:crypto";
import { type ClusterMap, CONTROL } from "./cluster-map.js";
import { caseOf, encodeCall, FRAME_BYTES_MAX, refusalOf, unknownReason } from "./codec.js";
import { Confirmation } from "./confirmation.js";
import {
  expected,
  hasReason,
  isOutage,
  type KoreError,
  NotAttemptedError,
  UnknownOutcomeError,
  type UnknownReason,
} from "./errors.js";
import * as pb from "./messages.js";
import type { Pipeline } from "./pipeline.js";
import { RepeatPacer } from "./repeats.js";
import type { Router } from "./router.js";
import {
  drawTicket,
  HOLD_MAX,
  HOLD_PAUSE,
  LAST_TICKET,
  type Limit,
  overloaded,
  REPEAT_PAUSE,
  WHOLE_SHARE,
} from "./shares.js";
import type { RequestId } from "./values.js";
import { backoff, monotonic, Notifier, RetryBudget } from "./waiting.js";

/** How many retries after a leader change have no backoff. A batch can meet its home's and another partition's. */
const IMMEDIATE_RETRIES = 2;

type Route = (map: ClusterMap) => number;
/** Why a copy's outcome is unknown, or why it was not attempted. */
type Failure = UnknownReason | NotAttemptedError;

export interface CallOptions {
  id?: RequestId;
  /** How long the node may delay the response on purpose. */
  holdMs?: number;
  timeoutMs?: number;
  signal?: AbortSignal;
}

export class Caller {
  readonly budget = new RetryBudget();
  readonly repeats = new RepeatPacer();
  #random = Buffer.alloc(0);

  constructor(readonly router: Router) {}

  random64(): bigint {
    this.#random = this.#random.length > 8 ? this.#random.subarray(8) : randomBytes(4096);
    return this.#random.readBigUInt64BE();
  }

  /** Returns a response that is neither `not_attempted` nor `unknown`. */
  call(request: Partial<pb.Call>, route: Route, options: CallOptions = {}): Promise<pb.CallResponse> {
    this.budget.earn();
    return new Call(this, request, route, options).run();
  }

  /** Returns the version of the map that has the change. */
  async alterCluster(change: pb.DeepPartial<pb.AlterClusterRequest>, timeoutMs?: number): Promise<bigint> {
    // With the version from before its first send, no retry is applied again.
    const mapVersion = change.barrier ? 0n : await this.alterCluster({ barrier: {} }, timeoutMs);
    const alterCluster = pb.AlterClusterRequest.create({ ...change, changeId: this.random64() | 1n, mapVersion });
    return expected((await this.call({ alterCluster }, () => CONTROL, { timeoutMs })).mapVersion);
  }

  /** Returns a map that has every change that was made before the call. */
  async latestMap(timeoutMs = this.router.config.timeoutMs): Promise<ClusterMap> {
    const deadline = monotonic() + timeoutMs;
    const version = await this.alterCluster({ barrier: {} }, timeoutMs);
    await this.router.refreshUntil(() => this.router.map.version >= version, deadline);
    return this.router.map;
  }
}

class Call {
  readonly #router: Router;
  readonly #began = monotonic();
  /** A later retry would probably be cut short, and turn "not attempted" into "unknown". */
  readonly #retryCutoff: number;
  readonly #deadline: number;
  #body: Uint8Array;
  #copies = 0;
  /** This exempts the call from the retry budget, because such a backlog is finite. */
  #hasLostLeader = false;
  /** Set once any copy may have run. */
  #unknown: UnknownReason | undefined;
  #lastRefusal: NotAttemptedError | undefined;
  /** Each copy of a call that repeats one which has just failed needs a turn. */
  readonly #isRepeat: boolean;
  #hasTurn = false;
  #lastSent = this.#began;
  /** Where the last copy was routed. */
  #home = CONTROL;
  /** It is 0 until a share limits the call. */
  #ticket = 0;

  constructor(
    private readonly caller: Caller,
    private readonly request: Partial<pb.Call>,
    private readonly route: Route,
    private readonly options: CallOptions,
  ) {
    const limit = (options.timeoutMs ?? caller.router.config.timeoutMs) + (options.holdMs ?? 0);
    this.#router = caller.router;
    this.#deadline = this.#began + limit;
    this.#retryCutoff = this.#deadline - limit / 8;
    this.#body = encodeCall(request);
    this.#isRepeat = caller.repeats.recognize(this.#began, request);
  }

  async run(): Promise<pb.CallResponse> {
    const { id, signal } = this.options;
    const { repeats } = this.caller;
    try {
      const response = await this.#sendCopies();
      repeats.noteServed(this.#isRepeat, monotonic() - this.#lastSent, this.#deadline - this.#began);
      return response;
    } catch (error) {
      // A lack of room lasts whatever the load, so its repeats would take every turn.
      if (signal?.aborted || (isOutage(error) && !hasReason(error, "disk_full", "near_limit")))
        repeats.noteFailure(this.request);
      // The caller of a read or a group request needs to know why it was invalid or aborted, and nothing else.
      const changesData = id || this.request.alterCluster;
      if (!changesData) signal?.throwIfAborted();
      if (!this.#unknown || error instanceof UnknownOutcomeError || !(changesData || isOutage(error))) throw error;
      const ending = error instanceof NotAttemptedError ? `a retry ended as ${error.reason}` : String(error);
      throw new UnknownOutcomeError(this.#unknown, ending, id);
    }
  }

  async #sendCopies(): Promise<pb.CallResponse> {
    const [router, { signal }] = [this.#router, this.options];
    // The node would close the connection, which other calls share. The margin is for the options.
    if (this.#body.length > FRAME_BYTES_MAX - 64)
      throw new NotAttemptedError("too_large", `the request has ${this.#body.length} bytes`);
    for (;;) {
      signal?.throwIfAborted();
      router.checkOpen();
      const now = monotonic();
      if (now >= this.#deadline) throw this.#giveUp();
      let group: number;
      try {
        group = this.route(router.map);
      } catch (error) {
        if (!hasReason(error, "unknown_stream", "unknown_partition")) throw error;
        this.route(await this.#latestMap());
        continue;
      }
      this.#home = group;
      const limit = this.#limit(now);
      if (limit.share < WHOLE_SHARE) {
        if (this.#unknown) {
          this.#ticket = 1;
        } else if (!this.#ticket) {
          this.#ticket = drawTicket(this.request);
          if (this.#isRepeat) {
            this.#lastRefusal = overloaded();
            await new Notifier().wait(Math.min(REPEAT_PAUSE, this.#deadline - now), signal);
            continue;
          }
        }
        if (this.#ticket > limit.share) {
          await this.#holdBack(limit);
          continue;
        }
      }
      const node = router.findLeader(group);
      if (!node?.pipeline) {
        if (node) router.connect(node);
        else this.#hasLostLeader = true;
        await router.changed.wait(this.#deadline - now, signal);
        continue;
      }
      if (this.#isRepeat && !this.#hasTurn) {
        this.#hasTurn = await this.caller.repeats.takeTurn(this.#deadline - now, signal);
        if (!this.#hasTurn) this.#lastRefusal ??= new NotAttemptedError("busy", "too many calls are repeated", true);
        continue;
      }
      this.#hasTurn = false;
      this.#lastSent = now;
      this.#copies++;
      if (node.pipeline.isFull) {
        await this.#prepareRetry(new NotAttemptedError("busy", "the connection is stalled", true));
        continue;
      }
      const isFirstGet = this.request.get && this.#copies === 1;
      const confirmation = isFirstGet && Confirmation.begin(router, node, group, now, this.#deadline);
      const result = await this.#send(node.pipeline, group, now, Boolean(confirmation));
      if (typeof result === "string") {
        await this.#prepareRetry(result);
        continue;
      }
      if (confirmation && result.unconfirmed) {
        if (await confirmation.confirms(result.unconfirmed)) return { ...result, read: result.unconfirmed.read };
        // The next copy leaves that to the leader, who may be another by now.
        router.requestRefresh(group);
        continue;
      }
      const failure = this.#failureIn(result, node.id, group);
      if (!failure) return result;
      await this.#prepareRetry(failure);
    }
  }

  #limit(now: number): Limit {
    return this.#router.shares.of(now, this.#router.map, this.#home, this.request);
  }

  /**
   * Pauses a call that overload has refused. It fails if it has no time left, or if the overload had already
   * outlasted its timeout when it began.
   */
  async #holdBack({ since }: Limit): Promise<void> {
    this.#ticket = monotonic() - this.#began < HOLD_MAX ? LAST_TICKET : 0;
    this.#lastRefusal = overloaded();
    if (this.#began - since >= this.#deadline - this.#began || monotonic() + HOLD_PAUSE >= this.#retryCutoff)
      throw this.#giveUp();
    await new Notifier().wait(HOLD_PAUSE, this.options.signal);
  }

  #send(
    pipeline: Pipeline,
    group: number,
    now: number,
    unconfirmed: boolean,
  ): Promise<pb.CallResponse | UnknownReason> {
    const { holdMs = 0, signal } = this.options;
    const timeoutMs = Math.max(Math.floor(Math.min(this.#deadline - now, 60_000) * 0.9), 1);
    const withOwnOptions = this.request.group ?? this.request.alterCluster;
    if (withOwnOptions) {
      withOwnOptions.options = pb.CallOptions.create({ timeoutMs, direct: true });
      this.#body = encodeCall(this.request);
    }
    this.#router.hasWork.notify();
    return new Promise((settle) => {
      const abort = () => pipeline.finish(id, "interrupted");
      const resolve = (result: pb.CallResponse | UnknownReason) => {
        signal?.removeEventListener("abort", abort);
        settle(result);
      };
      const id = pipeline.send(
        {
          group,
          body: this.#body,
          due: now + holdMs,
          ends: now + timeoutMs,
          deadline: this.#deadline,
          ticket: this.#ticket,
          unconfirmed,
          resolve,
        },
        now,
      );
      signal?.addEventListener("abort", abort);
    });
  }

  /** A final response has none. */
  #failureIn(response: pb.CallResponse, sender: number, group: number): Failure | undefined {
    const groupError = response.group?.error;
    const refusal = response.notAttempted ?? groupError?.notAttempted;
    if (refusal?.notLeader) {
      const { partition: named = CONTROL, leader } = refusal.notLeader;
      this.#router.redirect(sender, named, leader);
      // A stream may have more partitions in the node's map than in ours.
      if (named !== group) this.#router.request(sender);
    }
    if (refusal) return refusalOf(refusal);
    if (groupError) {
      const [reason] = caseOf(groupError);
      return groupError.unknownOutcome || reason === "other" ? "interrupted" : new NotAttemptedError(reason);
    }
    if (isFinal(response)) return undefined;
    return unknownReason(response.unknown);
  }

  /** Waits until the next copy may be sent, or throws the error that ends the call. */
  async #prepareRetry(failure: Failure): Promise<void> {
    const { signal } = this.options;
    const isLeaderChange = failure === "interrupted" || hasReason(failure, "not_leader");
    const limit = this.#limit(monotonic());
    let [pause, isFree] = [0, false];
    if (typeof failure === "string") {
      this.#unknown = failure;
      if (failure === "too_old") {
        this.#router.requestRefresh(CONTROL);
        throw this.#giveUp();
      }
    } else if (!failure.retryable) {
      await this.#checkName(failure);
      isFree = true;
    } else if (failure.reason === "busy" && !this.#unknown && limit.share < WHOLE_SHARE) {
      return this.#holdBack(limit);
    } else if (!isLeaderChange) {
      this.#lastRefusal = failure;
      pause = failure.retryAfterMs;
    }
    this.#hasLostLeader ||= isLeaderChange;
    if (!isLeaderChange || this.#copies > IMMEDIATE_RETRIES) pause += backoff(this.#copies - 1);
    if (monotonic() + pause >= this.#retryCutoff) throw this.#giveUp();
    // A leader change and a stale map are no signs of overload.
    if (!(this.#hasLostLeader || isFree || this.caller.budget.spend())) throw this.#giveUp();
    if (pause) await new Notifier().wait(pause, signal);
  }

  /** Throws the refusal, unless it came only from a node's stale map. */
  async #checkName(refusal: NotAttemptedError): Promise<void> {
    const { reason, detail } = refusal;
    const { batch, endOffset, alterCluster } = this.request;
    if (reason === "id_from_future") {
      this.#router.clock.isFast = true;
      this.#router.requestRefresh(CONTROL);
    }
    if (reason === "unknown_partition" && (batch || endOffset)) {
      const latest = await this.#latestMap();
      this.route(latest);
      if (batch) latest.checkPartitions(batch);
      if (this.options.id) latest.groupOfId(this.options.id);
      return;
    }
    if (alterCluster || (reason !== "unknown_table" && reason !== "unknown_stream")) throw refusal;
    const latest = await this.#latestMap();
    if (!(reason === "unknown_table" ? latest.tables : latest.streams).has(detail)) throw refusal;
  }

  #latestMap(): Promise<ClusterMap> {
    return this.caller.latestMap(this.#deadline - monotonic()).catch((error) => {
      // The barrier's outcome is not this call's.
      throw isOutage(error) ? this.#giveUp() : error;
    });
  }

  #giveUp(): KoreError {
    if (this.#unknown) return new UnknownOutcomeError(this.#unknown, "", this.options.id);
    return this.#lastRefusal ?? this.#router.unavailable();
  }
}

function isFinal(it: pb.CallResponse): boolean {
  return (
    (it.committed ?? it.read ?? it.aborted ?? it.group ?? it.scan ?? it.endOffset ?? it.mapVersion ?? it.noOutcome) !==
    undefined
  );
}
