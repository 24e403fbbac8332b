/**
 * A read-modify-write.
 *
 * An abort is reported only if it holds at one instant with the rows that the batch was made of. An absent key may
 * have come and gone, so if one is absent, the next read also has the blamed keys, and the abort is judged again.
 */

import { Batch, keyMessage } from "./batch.js";
import { abortOf } from "./codec.js";
import { AbortedError, expected, hasReason, UnknownOutcomeError, unavailable } from "./errors.js";
import type * as pb from "./messages.js";
import type { Requests } from "./requests.js";
import type { Key, Receipt, Row } from "./values.js";
import { backoff, monotonic, sleep } from "./waiting.js";

const OUTCOME_BYTES_MAX = 64 << 10;
const READ_BYTES_MAX = 4 << 20;
/** This many values fit in one read, however large they are. */
const LARGE_VALUES_PER_READ = 4;
/** Values of up to this size fit in one read, however many they are. */
const SMALL_VALUE_BYTES = 1 << 10;

type Rows = (Row | undefined)[];
type Read = (reads: pb.Key[], conditions?: pb.Condition[]) => Promise<Rows>;

export type Decide = (rows: (Row | undefined)[]) => Batch | Promise<Batch>;

export async function update(requests: Requests, keys: readonly Key[], decide: Decide): Promise<Receipt> {
  const { timeoutMs } = requests.router.config;
  const deadline = monotonic() + timeoutMs;
  const commit = (batch: Batch) => {
    const left = deadline - monotonic();
    if (left <= 0) throw unavailable("the update's timeout has passed");
    return requests.commit(batch, {}, undefined, left);
  };
  const read: Read = async (reads, conditions = []) => {
    const batch = new Batch();
    Object.assign(batch.message, { reads, conditions });
    const receipt = await commit(batch).catch((error) => {
      // Only the read is in doubt, and nothing has been written.
      throw error instanceof UnknownOutcomeError ? unavailable(`the read ended as ${error.reason}`) : error;
    });
    return receipt.reads;
  };
  const own = keys.map(keyMessage);
  // A node gives any one of a batch's reasons to abort, so this may hide a change of the rows.
  let abort: { error: AbortedError; versions: string; batch: pb.Batch; blamed: pb.Key[] } | undefined;
  for (let conflicts = 0; ; conflicts++) {
    const reads = await (abort?.blamed.length ? readAnySize(read, [...own, ...abort.blamed]) : read(own));
    const rows = reads.slice(0, keys.length);
    const versions = rows.map((it) => it?.version).join();
    if (abort?.versions === versions) {
      if (!abort.blamed.length) throw abort.error;
      const reason = judgeAgain(abort.error, abort.batch, reads.slice(keys.length));
      if (reason) throw abortOf(reason, abort.batch);
    }
    const batch = (await decide([...rows])).clone();
    const ownConditions = batch.message.conditions.length;
    for (const [at, key] of keys.entries()) batch.expectUnchanged(key, rows[at]);
    try {
      return await commit(batch);
    } catch (error) {
      if (!(error instanceof AbortedError)) throw error;
      const isConflict = error.reason === "condition_failed" && (error.index ?? 0) >= ownConditions;
      const blamed = rows.includes(undefined) ? blamedKeys(error, batch.message) : [];
      abort = isConflict ? undefined : { error, versions, batch: batch.message, blamed };
      if (!isConflict) continue;
      const pause = backoff(conflicts);
      // An attempt in the last eighth of the timeout could turn a sure abort into an unknown outcome.
      if (monotonic() + pause >= deadline - timeoutMs / 8) throw error;
      await sleep(pause);
    }
  }
}

/**
 * Reads the keys at one instant, even if their values are too large for one read. The large values are then read
 * beforehand, and the read of the others expects their versions.
 */
async function readAnySize(read: Read, keys: pb.Key[]): Promise<Rows> {
  for (let large: Rows = []; ;) {
    const unchanged = large.flatMap((row, at) => (row ? [{ key: { key: keys[at], version: row.version } }] : []));
    const others = keys.filter((_, at) => !large[at]);
    try {
      const small = (await read(others, unchanged)).values();
      return keys.map((_, at) => large[at] ?? small.next().value);
    } catch (error) {
      if (!hasReason(error, "reads_too_large") && !hasReason(error, "condition_failed")) throw error;
    }
    large = [];
    for (let at = 0; at < keys.length; at += LARGE_VALUES_PER_READ) {
      const rows = await read(keys.slice(at, at + LARGE_VALUES_PER_READ));
      large.push(...rows.map((it) => (it && it.value.length > SMALL_VALUE_BYTES ? it : undefined)));
    }
  }
}

function blamedKeys(abort: AbortedError, batch: pb.Batch): pb.Key[] {
  if (abort.reason === "reads_too_large") return batch.reads;
  return abort.key ? [keyMessage(abort.key)] : [];
}

/** Returns how the blamed part of the batch fails on these rows of its keys, if it does. */
function judgeAgain(abort: AbortedError, batch: pb.Batch, rows: Rows): pb.AbortReason | undefined {
  if (abort.reason === "reads_too_large") return judgeReads(batch, rows);
  const judge = abort.reason === "condition_failed" ? judgeCondition : judgeAdd;
  return judge(batch, expected(abort.index), rows[0]);
}

function judgeReads(batch: pb.Batch, rows: Rows): pb.AbortReason | undefined {
  const limit = batch.writes.length || batch.events.length ? sizeOf(batch) + OUTCOME_BYTES_MAX : READ_BYTES_MAX;
  return bytesIn(rows.map((it) => it?.value)) > Math.min(limit, READ_BYTES_MAX) ? { readsTooLarge: {} } : undefined;
}

/** The batch's size as a node counts it. */
function sizeOf({ conditions, reads, writes, events }: pb.Batch): number {
  const keys = [...conditions.map((it) => it.key?.key), ...reads, ...writes.map((it) => it.key)];
  return bytesIn([
    ...keys.flatMap((it) => [it?.bytes, it?.routingKey]),
    ...conditions.map((it) => it.key?.value),
    ...writes.map((it) => it.put?.value),
    ...events.flatMap(({ event }) => [event?.key, event?.value]),
    ...events.flatMap(({ event }) => event?.headers ?? []).flatMap((it) => [it.name, it.value]),
  ]);
}

function bytesIn(parts: (Uint8Array | string | undefined)[]): number {
  return parts.reduce((sum, it) => sum + Buffer.byteLength(it ?? ""), 0);
}

function judgeCondition(batch: pb.Batch, condition: number, row: Row | undefined): pb.AbortReason | undefined {
  const { absent, present, version, value } = expected(batch.conditions[condition]?.key);
  if (!row) return absent ? undefined : { conditionFailed: { condition, absent: {} } };
  if (present || version === row.version || (value && row.value.equals(value))) return undefined;
  const shown = absent && row.value.length <= OUTCOME_BYTES_MAX ? row.value : undefined;
  return { conditionFailed: { condition, present: { version: row.version, value: shown } } };
}

function judgeAdd(batch: pb.Batch, write: number, row: Row | undefined): pb.AbortReason | undefined {
  const { delta, floor, ceiling } = expected(batch.writes[write]?.add);
  const fits = (it: bigint) => it === BigInt.asIntN(64, it);
  const text = row?.value.toString("latin1") ?? "0";
  if (!/^[+-]?0*\d{1,19}$/.test(text) || !fits(BigInt(text))) return { notACounter: write };
  const counter = { write, current: BigInt(text) };
  const sum = counter.current + delta;
  if (!fits(sum)) return { overflow: counter };
  return sum < (floor ?? sum) || sum > (ceiling ?? sum) ? { outOfBounds: counter } : undefined;
}
