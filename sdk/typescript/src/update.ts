/** A read-modify-write. */

import { Batch } from "./batch.js";
import { AbortedError, UnknownOutcomeError, unavailable } from "./errors.js";
import type { Requests } from "./requests.js";
import type { Key, Receipt, Row } from "./values.js";
import { backoff, monotonic, sleep } from "./waiting.js";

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
  let abort: { error: AbortedError; versions: string } | undefined;
  for (let conflicts = 0; ; conflicts++) {
    const { reads } = await commit(read).catch((error) => {
      // Only the read is in doubt, and nothing has been written.
      throw error instanceof UnknownOutcomeError ? unavailable(`the read ended as ${error.reason}`) : error;
    });
    const versions = reads.map((it) => it?.version).join();
    if (abort?.versions === versions) throw abort.error;
    const batch = (await decide([...reads])).clone();
    const ownConditions = batch.message.conditions.length;
    for (const [at, key] of keys.entries()) batch.expectUnchanged(key, reads[at]);
    try {
      return await commit(batch);
    } catch (error) {
      if (!(error instanceof AbortedError)) throw error;
      const isConflict = error.reason === "condition_failed" && (error.index ?? 0) >= ownConditions;
      abort = isConflict ? undefined : { error, versions };
      if (!isConflict) continue;
      const pause = backoff(conflicts);
      // An attempt in the last eighth of the timeout could turn a sure abort into an unknown outcome.
      if (monotonic() + pause >= deadline - timeoutMs / 8) throw error;
      await sleep(pause);
    }
  }
}
