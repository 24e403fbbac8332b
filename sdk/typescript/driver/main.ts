/** The conformance suite's driver. */

import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { Batch, Client, type Consumer, DeadLetter, type GroupConfig, type Handler, Key, type Tail } from "kore-client";
import { stringify } from "lossless-json";
import {
  batchFrom,
  errorJson,
  idFrom,
  type Json,
  keyFrom,
  parseJson,
  receiptJson,
  recordJson,
  rowJson,
} from "./contract.js";
import { Job } from "./orders.js";

const readers = new Map<string, Tail | Consumer>();

async function handle(client: Client, it: Json): Promise<Json> {
  const reader = readers.get(it.reader) as Tail | Consumer;
  const consumer = reader as Consumer;
  // The parser drops each null.
  it.where &&= it.where.map(([path, comparison, value = null]: Json) => [path, comparison, value]);
  switch (it.op) {
    case "get":
      return { row: rowJson(await client.get(keyFrom(it.key))) };
    case "end_offset":
      return { offset: await client.endOffset(it.stream, it.partition) };
    case "generate_id":
      return { id: client.generateId(batchFrom(it.batch)).toString() };
    case "commit":
      return receiptJson(
        await (consumer ?? client).commit(batchFrom(it.batch), { id: it.batch.id && idFrom(it.batch.id) }),
      );
    case "tail":
      readers.set(it.reader, await client.tail(it.stream));
      return;
    case "join":
      readers.set(it.reader, await client.join({ ...memberFrom(it), start: it.from_end ? "end" : "oldest" }));
      return;
    case "seek":
      return { offset: await consumer.seek(it.partition, BigInt(it.offset)) };
    case "pause":
      return it.paused ? consumer.pause(it.partition) : consumer.resume(it.partition);
    case "rewind":
      return consumer.rewind();
    case "exit_block":
      readers.delete(it.reader);
      return consumer[Symbol.asyncDispose]();
    case "update":
      return receiptJson(
        await client.update([keyFrom(it.key)], ([row]) => sleep(it.wait_ms, row ? new Batch() : batchFrom(it.batch))),
      );
    case "poll":
      return { records: (await reader.poll({ timeoutMs: it.wait_ms })).map(recordJson) };
    case "abandon_commit":
      return consumer.commit(batchFrom(it.batch), { signal: AbortSignal.abort() }).catch(() => {});
    case "process":
      return runProcessor(client, it);
    case "commit_offsets":
      return consumer.commitOffsets();
    case "close":
      readers.delete(it.reader);
      return "leave" in reader ? reader.leave() : reader.close();
    case "inspect":
      return receiptJson(await client.inspect(idFrom(it.id)));
    case "cancel":
      return receiptJson(await client.cancel(idFrom(it.id)));
    case "scan": {
      const rows = [];
      for await (const { key, row } of client.scan(it.table, it))
        rows.push({ key: key.name.toString(), value: row.value.toString() });
      return { rows };
    }
    case "totals": {
      const { rows, leftOut, sums } = await client.totals(it.table, it);
      return { rows, left_out: leftOut, sums: sums.map((sum) => [sum.total, sum.leftOut]) };
    }
    case "create_index":
      await client.createIndex(it.table, it.index, { on: it.select, where: it.where });
      return {};
    case "drop_index":
      await client.dropIndex(it.table, it.index);
      return {};
    case "create_ordered_table":
      await client.createTable(it.table, { ordered: true });
      return {};
    case "page_back": {
      const page = await client.scanPage(it.table, { ...it, to: it.to || undefined, limit: it.limit, reverse: true });
      const rows = page.entries.map(({ key, row }) => ({ key: key.name.toString(), value: row.value.toString() }));
      return { rows, cursor: page.cursor ?? "" };
    }
    case "orders":
      return new Job(client, it).run();
    default:
      throw new Error(`no op ${it.op}`);
  }
}

function memberFrom(it: Json): GroupConfig {
  return {
    group: it.group,
    stream: it.stream,
    instance: it.instance,
    sessionTimeoutMs: it.session_timeout_ms,
    releaseTimeoutMs: it.release_timeout_ms,
    autoCommitMs: it.auto_commit_ms,
  };
}

function runProcessor(client: Client, it: Json): Promise<void> {
  const stop = new AbortController();
  const count = (name: string) => client.commit(new Batch().add(new Key(it.table, name), 1));
  const effects: Handler = async (records, signal) => {
    if (it.stops) stop.abort();
    signal.throwIfAborted();
    const [first] = records;
    if (first?.lastError && first.attempt === it.gives_up_at) throw new DeadLetter(`after ${first.lastError}`);
    if (it.has_outage) {
      await count("outage");
      throw new Error("an outage");
    }
    const batch = new Batch();
    for (const value of records.map((record) => String(record.value))) {
      // What ends a Node program is an exception in a callback, where no promise can catch it.
      if (value === "crash")
        await new Promise(() =>
          setImmediate(() => {
            throw new Error("a crash");
          }),
        );
      if (value === "cancelled" && first?.attempt === 1) AbortSignal.abort().throwIfAborted();
      if (value === "hopeless")
        await client.get(new Key(`${it.table}.missing`, "key")).catch((cause) => {
          throw new DeadLetter("its table is missing", { cause });
        });
      if (value === "slow") {
        await count("calls").catch(() => {});
        await sleep(2000);
      }
      if (value === "wrapped") {
        await count("calls").catch(() => {});
        await Promise.any([client.get(new Key(it.table, "unreachable"))]).catch((cause) => {
          throw new Error("the lookup failed", { cause });
        });
      }
      if (value === "impatient") {
        await count("calls").catch(() => {});
        await client.get(new Key(it.table, "unreachable"), { signal: AbortSignal.timeout(1000) });
      }
      if (value === "scanning") {
        await count("calls");
        const row = await client.get(new Key(it.table, "cursor"));
        if (row)
          await client.scanPage("scanned", {
            from: "a",
            to: "z",
            reverse: true,
            limit: 1,
            cursor: row.value.toString(),
          });
      }
      batch.add(new Key(it.table, value), 1);
    }
    return batch;
  };
  const handler: Handler = async (records, signal) => {
    try {
      return await effects(records, signal);
    } finally {
      const fields = records.flatMap((record) => [record.key, record.value, ...record.headers.map(([, it]) => it)]);
      for (const bytes of fields) bytes?.fill(0);
    }
  };
  const options = { ...memberFrom(it), instance: "only", deadLetters: it.dead_letters, backoffMaxMs: 200 };
  return client.process({ ...options, signal: stop.signal }, handler);
}

async function respond(tag: number, result: Promise<Json>): Promise<void> {
  const response = await result.then(
    (ok = {}) => ({ tag, ok }),
    (error) => ({ tag, error: errorJson(error) }),
  );
  process.stdout.write(`${stringify(response)}\n`);
}

const connecting = Client.connect({
  timeoutMs: Math.min(1000 * Number(process.env.KORE_DRIVER_TIMEOUT ?? 5), 2 ** 31 - 1),
  onWarning: (message, cause) => console.warn(`${message}: ${cause}`),
});
await respond(
  0,
  connecting.then(() => {}),
);
const client = await connecting.catch(() => process.exit());
for await (const line of createInterface(process.stdin)) {
  const request = parseJson(line);
  void respond(request.tag, handle(client, request));
}
process.exit();
