/**
 * A read-modify-write.
 *
 * An abort is reported only if it holds at one instant with the rows that the batch was made of. An absent key may
 * have come and gone, so if one is absent, the next read also has the blamed key, and the abort is judged again.
 */

import { Batch } from "./batch.js";
import { abortOf } from "./codec.js";
import { AbortedError, expected, UnknownOutcomeError, unavailable } from "./errors.js";
import type * as pb from "./messages.js";
import type { Requests } from "./requests.js";
import type { Key, Receipt, Row } from "./values.js";
import { backoff, monotonic, sleep } from "./waiting.js";

const FOUND_BYTES_MAX = 64 << 10;

export type Decide = (rows: (Row | undefined)[]) => Batch | Promise<Batch>;

export async function update(requests: Requests, keys: readonly Key[], decide: Decide): Promise<Receipt> {
  const { timeoutMs } = requests.router.config;
  const deadline = monotonic() + timeoutMs;
  const commit = (batch: Batch) => {
    const left = deadline - monotonic();
    if (left <= 0) throw unavailable("the update's timeout has passed");
    return requests.commit(batch, {}, undefined, left);
  };
  const read = keys.reduce((batch, key) => batch.read(key), new Batch());
  // A node gives any one of a batch's reasons to abort, so this may hide a change of the rows.
  let abort: { error: AbortedError; versions: string; batch: pb.Batch; blamed?: Key } | undefined;
  for (let conflicts = 0; ; conflicts++) {
    const { reads } = await commit(abort?.blamed ? read.clone().read(abort.blamed) : read).catch((error) => {
      // Only the read is in doubt, and nothing has been written.
      throw error instanceof UnknownOutcomeError ? unavailable(`the read ended as ${error.reason}`) : error;
    });
    const rows = reads.slice(0, keys.length);
    const versions = rows.map((it) => it?.version).join();
    if (abort?.versions === versions) {
      if (!abort.blamed) throw abort.error;
      const judge = abort.error.reason === "condition_failed" ? judgeCondition : judgeAdd;
      const reason = judge(abort.batch, expected(abort.error.index), reads.at(-1));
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
      const blamed = rows.includes(undefined) ? error.key : undefined;
      abort = isConflict ? undefined : { error, versions, batch: batch.message, blamed };
      if (!isConflict) continue;
      const pause = backoff(conflicts);
      // An attempt in the last eighth of the timeout could turn a sure abort into an unknown outcome.
      if (monotonic() + pause >= deadline - timeoutMs / 8) throw error;
      await sleep(pause);
    }
  }
}

function judgeCondition(batch: pb.Batch, condition: number, row: Row | undefined): pb.AbortReason | undefined {
  const { absent, present, version, value } = expected(batch.conditions[condition]?.key);
  if (!row) return absent ? undefined : { conditionFailed: { condition, absent: {} } };
  if (present || version === row.version || (value && row.value.equals(value))) return undefined;
  const shown = absent && row.value.length <= FOUND_BYTES_MAX ? row.value : undefined;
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
