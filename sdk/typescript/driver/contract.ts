/** Converts between the library's values and those of the driver's contract in `sdk/README.md`. */

import * as kore from "kore-client";
import { parse } from "lossless-json";

// biome-ignore lint/suspicious/noExplicitAny: The suite owns these forms, and the library checks what it is given.
export type Json = any;

/** A number that needs all 64 bits is a `bigint`, and a `null` is left out. */
export function parseJson(text: string): Json {
  return parse(
    text,
    (_, value) => value ?? undefined,
    (digits) => (Number.isSafeInteger(Number(digits)) || digits.includes(".") ? Number(digits) : BigInt(digits)),
  );
}

export function keyFrom(it: Json): kore.Key {
  return new kore.Key(it.table, it.key, it.routing_key);
}

export function idFrom(it: Json): kore.RequestId {
  if (it.generated) return kore.GeneratedId.parse(it.generated);
  const sentMs = it.first_sent_ms;
  return new kore.ChosenId(it.chosen, it.keep_ms, sentMs ? { firstSent: new Date(sentMs) } : { undated: true });
}

export function batchFrom({ conditions = [], reads = [], writes = [], events = [], traceparent }: Json): kore.Batch {
  const batch = new kore.Batch().withTraceparent(traceparent);
  for (const it of conditions) {
    if (it.kind === "absent") batch.expectAbsent(keyFrom(it.key));
    else if (it.kind === "present") batch.expectPresent(keyFrom(it.key));
    else if (it.kind === "version") batch.expectVersion(keyFrom(it.key), it.version);
    else if (it.kind === "value") batch.expectValue(keyFrom(it.key), it.value);
    else batch.expectNextOffset(it.stream, it.partition, it.offset);
  }
  for (const it of reads) batch.read(keyFrom(it));
  for (const it of writes) {
    if (it.kind === "put") batch.put(keyFrom(it.key), it.value, { ttlMs: it.ttl_ms });
    else if (it.kind === "delete") batch.delete(keyFrom(it.key));
    else batch.add(keyFrom(it.key), it.delta, it);
  }
  for (const { stream, value = null, key, partition, headers = [] } of events) {
    batch.append(stream, value, { key, partition, headers: headers.map((it: Json) => [it.name, it.value]) });
  }
  return batch;
}

export function rowJson(row: kore.Row | undefined): Json {
  return row ? { value: row.value.toString(), version: row.version } : null;
}

export function receiptJson({ reads, writes, events, replayed }: kore.Receipt): Json {
  return { reads: reads.map(rowJson), writes, events, replayed };
}

export function recordJson({ partition, offset, timeMs, key, value, headers }: kore.StreamRecord): Json {
  return {
    partition,
    offset,
    time_ms: timeMs,
    key: key?.toString(),
    value: value?.toString(),
    headers: headers.map(([name, it]) => ({ name, value: it?.toString() })),
  };
}

export function errorJson(error: unknown): Json {
  const message = String(error);
  if (error instanceof kore.NotAttemptedError) return { kind: "not_attempted", reason: error.reason, message };
  if (error instanceof kore.UnknownOutcomeError) return { kind: "unknown", reason: error.reason, message };
  if (!(error instanceof kore.AbortedError)) return { kind: "other", reason: "other", message };
  const { reason, index, foundVersion: version, foundValue, foundOffset: offset, current } = error;
  const found = offset !== undefined ? "next_offset" : version !== undefined ? "present" : "absent";
  return {
    kind: "aborted",
    reason,
    index,
    version,
    value: foundValue?.toString(),
    offset,
    current,
    ...(reason === "condition_failed" && { found }),
  };
}
