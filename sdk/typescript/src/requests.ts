import type { Batch } from "./batch.js";
import { Caller, type CallOptions, COPY_DELAY } from "./caller.js";
import { idMessage, receiptOf } from "./codec.js";
import {
  AbortedError,
  expected,
  hasReason,
  isOutage,
  KoreError,
  NotAttemptedError,
  UnknownOutcomeError,
} from "./errors.js";
import { FirstSend } from "./first-send.js";
import * as pb from "./messages.js";
import { ChosenId, GeneratedId, ifGiven, type Receipt, type RequestId, toPartition } from "./values.js";
import { monotonic, SILENCE_TIMEOUT } from "./waiting.js";

/** The most parts and headers that a node decodes. More would close the connection. */
const ELEMENTS_MAX = 270_336;

/** When the first call began whose outcome is still unknown. */
const unsettled = new WeakMap<ChosenId, FirstSend>();

/** Returns `send`, unless the ID has an older one that is unsettled. */
function oldestSend(id: ChosenId, send: FirstSend): FirstSend {
  const other = unsettled.get(id);
  return other && other.ageMs() >= send.ageMs() ? other : send;
}

export interface CommitOptions {
  /** Without one, each call generates its own. */
  id?: RequestId;
  /** When a batch with a chosen ID was first sent, so that a retry after its `keepMs` is not applied again. */
  firstSent?: Date;
  /** Ends the wait. If the batch may have been sent, the error is then an `UnknownOutcomeError`, with its ID. */
  signal?: AbortSignal;
}

type ChosenOptions = CallOptions & { id: ChosenId; timeoutMs: number };

/** The requests that the client, its tails and its consumers share. */
export class Requests extends Caller {
  generateId(batch: pb.Batch): GeneratedId {
    let home = 0;
    try {
      home = this.router.map.home(batch);
    } catch {
      // Any partition can remember the ID. The home is only the cheapest.
    }
    return GeneratedId.of(this.router.clock.nowMs(), home, this.random64());
  }

  async commit(
    given: Batch,
    { id, firstSent, signal }: CommitOptions = {},
    offsets?: pb.OffsetCommit,
    timeoutMs = this.router.config.timeoutMs,
  ): Promise<Receipt> {
    // Every retry has the same batch, whatever the application does to its own.
    const batch = given.clone().message;
    let elements = batch.conditions.length + batch.reads.length + batch.writes.length;
    for (const { event } of batch.events) elements += 2 + (event?.headers.length ?? 0);
    if (offsets) elements += batch.offsetCommits.push(offsets) + offsets.partitions.length;
    if (elements > ELEMENTS_MAX)
      throw new NotAttemptedError("too_large", `the batch has ${elements} parts and headers`);
    if (id instanceof ChosenId) return this.#commitChosen(batch, { id, signal, timeoutMs }, firstSent);
    if (id || !(batch.writes.length || batch.events.length || offsets))
      return this.#commit(batch, { id, signal, timeoutMs });
    const deadline = monotonic() + timeoutMs;
    try {
      return await this.#commit(batch, { id: this.generateId(batch), signal, timeoutMs });
    } catch (error) {
      if (!hasReason(error, "id_from_future")) throw error;
    }
    // No copy has run and the application has not seen the ID, so the batch can take another.
    const refused = monotonic();
    await this.router.refreshUntil(() => this.router.clock.readAt >= refused, deadline);
    return this.#commit(batch, { id: this.generateId(batch), signal, timeoutMs: deadline - monotonic() });
  }

  async #commit(batch: pb.Batch, options: CallOptions, call: Partial<pb.Call> = { batch }): Promise<Receipt> {
    batch.id = ifGiven(options.id, idMessage);
    return receiptOf(await this.call(call, (map) => map.route(batch, options.id), options), options.id, batch);
  }

  async #commitChosen(batch: pb.Batch, options: ChosenOptions, firstSent?: Date): Promise<Receipt> {
    const { id, timeoutMs } = options;
    const began = new FirstSend(firstSent ?? undefined);
    const earlier = firstSent ? oldestSend(id, began) : unsettled.get(id);
    const safeMs = id.keepMs - Math.min(timeoutMs + COPY_DELAY, id.keepMs / 2);
    try {
      const receipt = await (earlier !== undefined && (earlier.ageMs() >= safeMs || earlier.mayBePast(id.keepMs))
        ? this.#answerLateRetry(batch, options, earlier)
        : this.#commit(batch, { ...options, firstSend: earlier }));
      unsettled.delete(id);
      return receipt;
    } catch (error) {
      const isStoredAbort = error instanceof AbortedError && (error.replayed || error.reason === "cancelled");
      // The ID may have been forgotten, and aborted anew, while this retry was on its way.
      if (isStoredAbort && earlier?.mayBePast(id.keepMs)) {
        unsettled.set(id, oldestSend(id, earlier));
        throw new UnknownOutcomeError("too_old", "", id);
      }
      if (error instanceof AbortedError) unsettled.delete(id);
      if (error instanceof UnknownOutcomeError) unsettled.set(id, oldestSend(id, earlier ?? began));
      throw error;
    }
  }

  /** Cancels the ID in place of running the batch. It gives the first outcome if that is still known. */
  async #answerLateRetry(batch: pb.Batch, options: ChosenOptions, firstSent: FirstSend): Promise<Receipt> {
    const deadline = monotonic() + options.timeoutMs;
    await this.lookUp("cancel", options.id, firstSent, options.signal).catch((error) => {
      if (!(error instanceof AbortedError) || error.reason === "cancelled") throw error;
    });
    // The outcome may be another batch's. A copy with this date checks that, and cannot run.
    const replay = { batch, options: pb.CallOptions.create({ dateMs: 0n }) };
    return this.#commit(batch, { ...options, timeoutMs: deadline - monotonic() }, replay).catch((error) => {
      throw hasReason(error, "cancelled") ? new UnknownOutcomeError("too_old", "", options.id) : error;
    });
  }

  /** Never fails as not attempted, which a caller could take for the fate of the batch. */
  async lookUp(
    kind: "inspect" | "cancel",
    id: RequestId,
    firstSent?: FirstSend,
    signal?: AbortSignal,
  ): Promise<Receipt> {
    // Protobuf merges these options with those of each copy.
    const call = { [kind]: idMessage(id), options: pb.CallOptions.create({ checksIdAge: true }) };
    const response = await this.call(call, (map) => map.groupOfId(id), { signal }).catch((error) => {
      if (!(error instanceof KoreError)) throw error;
      const reason = error instanceof NotAttemptedError && error.retryable ? "timed_out" : error.reason;
      throw new UnknownOutcomeError(reason, `the lookup failed as ${error.reason}`, id);
    });
    if (response.aborted && id instanceof ChosenId) {
      const isRemembered = firstSent ? !firstSent.mayBePast(id.keepMs) : !response.aborted.cancelled;
      if (!isRemembered) throw new UnknownOutcomeError("too_old", "", id);
    }
    return receiptOf(response, id);
  }

  async endOffset(stream: string, partition: number): Promise<bigint> {
    const endOffset = { stream, partition: toPartition(partition) };
    return expected((await this.call({ endOffset }, (map) => map.groupOfPartition(stream, partition))).endOffset);
  }

  /**
   * Uses the latest map, because the stream may have been dropped and created again. The cached map serves while
   * the control group has no quorum, if it has this partition.
   */
  async stream(name: string, partition = 0): Promise<{ info: pb.StreamInfo; mayBeStale: boolean }> {
    const known = this.router.map.streams.get(name);
    const cached = known && partition < known.partitions ? known : undefined;
    try {
      return { info: (await this.latestMap(cached && SILENCE_TIMEOUT)).stream(name), mayBeStale: false };
    } catch (error) {
      if (!cached || !isOutage(error)) throw error;
      return { info: cached, mayBeStale: true };
    }
  }

  async group(request: pb.DeepPartial<pb.GroupRequest>, options?: CallOptions): Promise<pb.GroupResponse> {
    const group = pb.GroupRequest.create(request);
    return expected((await this.call({ group }, (map) => map.groupOfName(group.group), options)).group);
  }

  async committedOffsets(group: string, stream: string, wanted: number[] = []): Promise<Map<number, bigint>> {
    const partitions = wanted.map((partition) => ({ stream, partition }));
    const { offsets } = expected((await this.group({ group, fetchOffsets: { partitions } })).offsets);
    return new Map(
      offsets.flatMap((it) => (it.partition?.stream === stream ? [[it.partition.partition, it.offset]] : [])),
    );
  }
}
