/** Encodes calls, and turns responses into results and errors. */

import { inspect } from "node:util";
import { BinaryWriter } from "@bufbuild/protobuf/wire";
import {
  AbortedError,
  expected,
  NotAttemptedError,
  type Reason,
  UnknownOutcomeError,
  type UnknownReason,
} from "./errors.js";
import * as pb from "./messages.js";
import {
  ChosenId,
  GeneratedId,
  ifGiven,
  Key,
  type Receipt,
  type RequestId,
  type Row,
  toBytes,
  toMillis,
} from "./values.js";

export const FRAME_BYTES_MAX = 16 << 20;
const SPARE_BYTES_MAX = 2 << 20;

/** The message after its length. `more` is the size of a rest that is written separately. */
export function frame(message: Uint8Array, more = 0): Buffer {
  const framed = Buffer.allocUnsafe(4 + message.length);
  framed.writeUInt32BE(message.length + more);
  framed.set(message, 4);
  return framed;
}

/** All calls share it, because growing a new one costs more than the encoding. */
let spareWriter: BinaryWriter | undefined;

export function encodeCall(call: Partial<pb.Call>): Uint8Array {
  const writer = spareWriter ?? new BinaryWriter();
  // One that throws keeps half of a message, and must not be used again.
  spareWriter = undefined;
  const bytes = pb.Call.encode({ correlationId: 0n, options: undefined, ...call }, writer).finish();
  if (bytes.length <= SPARE_BYTES_MAX) spareWriter = writer;
  return bytes;
}

/** The start of a call's frame. The body that follows has only the request, and Protobuf merges the two. */
export function callHead(
  correlationId: number,
  timeoutMs: number,
  bodyBytes: number,
  ticket = 0,
  unconfirmed = false,
): Buffer {
  const options = { timeoutMs, direct: true, unconfirmed, ticket };
  return frame(encodeCall({ correlationId: BigInt(correlationId), options }), bodyBytes);
}

export function describeFrame(knownVersion: bigint): Buffer {
  return frame(encodeCall({ describe: { knownVersion } }));
}

export function idMessage(id: RequestId): pb.RequestId {
  if (id instanceof GeneratedId) return { generated: id };
  if (!(id instanceof ChosenId)) throw new TypeError("a request ID is a GeneratedId or a ChosenId");
  return {
    chosen: {
      name: toBytes(id.name),
      keepMs: toMillis(id.keepMs),
      routingKey: ifGiven(id.routingKey, toBytes),
      firstSentMs: ifGiven(id.firstSentMs, BigInt),
      undated: id.firstSentMs === undefined,
    },
  };
}

export function rowOf(row: pb.Row): Row {
  return { value: toBytes(row.value), version: row.version, expiresMs: ifGiven(row.expiresMs, Number) };
}

/** The case that is set in a message that has only a `oneof`, and its value. */
export function caseOf(message: object): [Reason, unknown] {
  const [name, value] = Object.entries(message).find(([, it]) => it !== undefined) ?? ["other", ""];
  return [name.replace(/[A-Z]/g, "_$&").toLowerCase() as Reason, value];
}

/** Throws unless the response is a commit. */
export function receiptOf(response: pb.CallResponse, id?: RequestId, batch?: pb.Batch): Receipt {
  const { replayed } = response;
  if (response.aborted) throw Object.assign(abortOf(response.aborted, batch), { replayed });
  if (response.noOutcome) throw new UnknownOutcomeError("no_outcome", "", id);
  const { reads, writes, events } = expected(response.committed, id);
  return {
    reads: reads.map((it) => ifGiven(it.row, rowOf)),
    writes: writes.map((it) => ({ version: it.version ?? it.counter?.version, sum: it.counter?.value })),
    events,
    id,
    replayed,
  };
}

export function abortOf(abort: pb.AbortReason, batch?: pb.Batch): AbortedError {
  const failed = abort.conditionFailed;
  const counter = abort.outOfBounds ?? abort.overflow;
  const write = counter?.write ?? abort.notACounter;
  const part = failed ? batch?.conditions[failed.condition]?.key : ifGiven(write, (it) => batch?.writes[it]);
  const key = ifGiven(part?.key, (it) => new Key(it.table, it.bytes, it.routingKey));
  const place = failed ? `condition ${failed.condition}` : ifGiven(write, (it) => `write ${it}`);
  const error = new AbortedError(
    caseOf(abort)[0],
    key ? `${place}, on ${inspect(`${key.name}`)} in ${key.table}` : place,
  );
  error.key = key;
  error.index = failed?.condition ?? write ?? abort.fenced ?? abort.offsetMoved?.index;
  error.foundVersion = failed?.present?.version;
  error.foundValue = ifGiven(failed?.present?.value, toBytes);
  error.foundOffset = failed?.nextOffset ?? abort.offsetMoved?.found;
  error.current = counter?.current;
  return error;
}

export function refusalOf(refusal: pb.NotAttempted): NotAttemptedError {
  const [reason, value] = caseOf(refusal.invalid ?? refusal);
  const detail =
    value instanceof Object
      ? Object.entries(value)
          .flatMap(([name, it]) => (it === undefined || it === "" ? [] : `${name}: ${it}`))
          .join(", ")
      : String(value);
  return new NotAttemptedError(reason, detail, !refusal.invalid, Number(refusal.busy?.retryAfterMs ?? 0));
}

export function unknownReason(unknown: pb.UnknownOutcome | undefined): UnknownReason {
  if (unknown === pb.UnknownOutcome.UNKNOWN_OUTCOME_INTERRUPTED) return "interrupted";
  return unknown === pb.UnknownOutcome.UNKNOWN_OUTCOME_TOO_OLD ? "too_old" : "timed_out";
}
