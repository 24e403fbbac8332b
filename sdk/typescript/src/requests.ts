import type { Batch } from "./batch.js";
import { Caller, type CallOptions } from "./caller.js";
import { idMessage, receiptOf } from "./codec.js";
import { expected, hasReason, isOutage, KoreError, NotAttemptedError, UnknownOutcomeError } from "./errors.js";
import * as pb from "./messages.js";
import { ChosenId, GeneratedId, ifGiven, type Receipt, type RequestId, toPartition } from "./values.js";
import { monotonic, SILENCE_TIMEOUT } from "./waiting.js";

/** The most parts and headers that a node decodes. More would close the connection. */
const ELEMENTS_MAX = 270_336;
/** Half of an undated ID's shortest time to keep, so that no copy of a call finds the ID forgotten. */
const UNDATED_TIMEOUT_MS_MAX = 300_000;

export interface CommitOptions {
  /** Without one, each call generates its own. */
  id?: RequestId;
  /** Ends the wait. If the batch may have been sent, the error is then an `UnknownOutcomeError`, with its ID. */
  signal?: AbortSignal;
}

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
    { id, signal }: CommitOptions = {},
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
    if (id instanceof ChosenId && id.firstSentMs === undefined)
      return this.#commit(batch, { id, signal, timeoutMs: Math.min(timeoutMs, UNDATED_TIMEOUT_MS_MAX) });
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

  async #commit(batch: pb.Batch, options: CallOptions): Promise<Receipt> {
    batch.id = ifGiven(options.id, idMessage);
    return receiptOf(await this.call({ batch }, (map) => map.route(batch, options.id), options), options.id, batch);
  }

  /** Never fails as not attempted, which a caller could take for the fate of the batch. */
  async lookUp(kind: "inspect" | "cancel", id: RequestId): Promise<Receipt> {
    const response = await this.call({ [kind]: idMessage(id) }, (map) => map.groupOfId(id)).catch((error) => {
      if (!(error instanceof KoreError)) throw error;
      const reason = error instanceof NotAttemptedError && error.retryable ? "timed_out" : error.reason;
      throw new UnknownOutcomeError(reason, `the lookup failed: ${error.message}`, id);
    });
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
