/** What the conformance suite does not reach, against a real node. */

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";
import { Batch, type Consumer, DeadLetter, Key, parseChange, type StreamRecord, type Tail } from "kore-client";
import { exactCreatedMs } from "../src/records.js";
import { eventually, startNode } from "./support.js";

const { client } = await startNode();

/** A new table, and a stream of the same name whose one partition has these events. */
async function prepare(...events: string[]): Promise<string> {
  const name = `test-${randomBytes(4).toString("hex")}`;
  await client.createTable(name);
  await client.createStream(name, { partitions: 1 });
  for (const event of events) await client.append(name, event);
  return name;
}

async function take(reader: Tail | Consumer, count: number): Promise<StreamRecord[]> {
  const records = [];
  while (records.length < count) records.push(...(await reader.poll()));
  return records;
}

const text = (records: StreamRecord[]) => records.map((it) => it.value).join();

test("a counter keeps all 64 bits", async () => {
  const [key, most] = [new Key(await prepare(), "n"), 2n ** 63n - 1n];
  assert.equal((await client.commit(new Batch().add(key, most, { floor: 0 }))).writes[0]?.sum, most);
  await assert.rejects(client.commit(new Batch().add(key, 1)), { reason: "overflow", current: most, key });
});

test("an argument that would be rounded or coerced is refused, and leaves the batch as it was", async () => {
  const [name, batch] = [await prepare(), new Batch()];
  const key = new Key(name, "k");
  for (const delta of [2 ** 53, 0.5, Number.NaN, 2n ** 63n, "1", null])
    assert.throws(() => batch.add(key, delta as number), RangeError);
  for (const value of [7, {}, undefined, "\ud800"]) {
    assert.throws(() => batch.put(key, value as string), TypeError);
    assert.throws(() => batch.append(name, value as string), TypeError);
  }
  assert.throws(() => batch.expectVersion(key, -1), RangeError);
  assert.throws(() => batch.append(name, "v", { partition: 2 ** 32 }), RangeError);
  assert(batch.isEmpty);
  await assert.rejects(client.tail(name, 5 as unknown as bigint), TypeError);
  await assert.rejects(client.join({ group: name, stream: name, maxPollRecords: 0 }), RangeError);
});

test("large values come back whole from a get, a scan and a tail", async () => {
  const [name, values] = [await prepare(), Array.from({ length: 6 }, (_, n) => randomBytes(1_000_000 >> n))];
  await Promise.all(
    values.map((value, n) =>
      client.commit(new Batch().put(new Key(name, `${n}`), value).append(name, value, { key: `${n}` })),
    ),
  );
  assert.deepEqual((await client.get(new Key(name, "0")))?.value, values[0]);
  const [scanned, tailed]: [unknown[], unknown[]] = [[], []];
  for await (const { key, row } of client.scan(name)) scanned[Number(key.name)] = row.value;
  using tail = await client.tail(name);
  for (const { key, value } of await take(tail, values.length)) tailed[Number(key)] = value;
  assert.deepEqual([scanned, tailed], [values, values]);
});

test("a scan of many pages shows no write that came after its first", async () => {
  const [name, seen] = [await prepare(), [] as string[]];
  const keys = Array.from({ length: 1500 }, (_, n) => new Key(name, `${n}`, "shop"));
  const write = async (value: string) => {
    for (let at = 0; at < keys.length; at += 100)
      await client.commit(keys.slice(at, at + 100).reduce((batch, key) => batch.put(key, value), new Batch()));
  };
  await write("old");
  for await (const { row } of client.scan(name, { routingKey: "shop" }))
    if (seen.push(`${row.value}`) === 1) await write("new");
  assert.deepEqual(
    seen,
    keys.map(() => "old"),
  );
  assert.equal((await client.count(name, { prefix: "149" })).rows, 11);
});

test("concurrent updates lose no write, and an update's own failed condition is not retried", async () => {
  const key = new Key(await prepare(), "k");
  await Promise.all(
    [..."abcdefgh"].map((it) => client.update([key], ([row]) => new Batch().put(key, `${row?.value ?? ""}${it}`))),
  );
  assert.equal(`${(await client.get(key))?.value.sort()}`, "abcdefgh");
  let calls = 0;
  await assert.rejects(
    client.update([key], () => new Batch().expectAbsent(key).put(key, `${calls++}`)),
    { index: 0 },
  );
  assert.equal(calls, 1);
});

test("a change stream tells of puts and deletes", async () => {
  await client.createTableWithChanges("watched", "watched.changes");
  using tail = await client.tail("watched.changes", "end");
  const version = await client.put(new Key("watched", "k"), "v");
  await client.delete(new Key("watched", "k"));
  const [put, deleted] = (await take(tail, 2)).map(parseChange);
  assert.deepEqual([put?.op, `${put?.value}`, put?.version, deleted?.op], ["put", "v", version, "delete"]);
});

test("a member loses no event to an aborted or overlapping poll, a pause or a seek", async () => {
  const name = await prepare("a", "b", "c");
  await using consumer = await client.join({ group: name, stream: name, maxPollRecords: 1 });
  await assert.rejects(consumer.poll({ signal: AbortSignal.abort() }), { name: "AbortError" });
  const first = consumer.poll();
  await assert.rejects(consumer.poll(), /await it first/);
  assert.equal(text(await first), "a");
  consumer.pause(0);
  assert.deepEqual(await consumer.poll({ timeoutMs: 50 }), []);
  consumer.resume(0);
  assert.equal(text(await take(consumer, 2)), "b,c");
  assert.equal(await consumer.seek(0, new Date(0)), 0n);
  assert.equal(text(await take(consumer, 3)), "a,b,c");
});

test("leaving commits the last poll, and the end of a block does not", async () => {
  const name = await prepare("a", "b");
  const config = { group: name, stream: name, maxPollRecords: 1, autoCommitMs: 3_600_000 };
  {
    await using consumer = await client.join(config);
    await take(consumer, 2);
  }
  const consumer = await client.join(config);
  assert.equal(text(await consumer.poll()), "b");
  await consumer.leave();
  assert.deepEqual([...(await client.committedOffsets(name, name))], [[0, 2n]]);
});

test("a processor retries only the event at fault, whatever its handler throws", async () => {
  const [name, deadLetters, stop] = [await prepare("1", "2", "bad", "4"), await prepare(), new AbortController()];
  const sum = new Key(name, "sum");
  const running = client.process(
    { group: name, stream: name, deadLetters, backoffMs: 1, signal: stop.signal },
    (records) =>
      text(records).includes("bad")
        ? Promise.reject(records[0]?.attempt === 8 ? new DeadLetter("no number") : undefined)
        : new Batch().add(
            sum,
            records.splice(0).reduce((total, it) => total + Number(it.value), 0),
          ),
  );
  await eventually(async () => (await client.committedOffsets(name, name)).get(0) === 4n);
  stop.abort();
  await running;
  using dead = await client.tail(deadLetters);
  assert.deepEqual([`${(await client.get(sum))?.value}`, text(await dead.poll())], ["7", "bad"]);
});

test("a handler that returns no batch stops its processor, and no event is passed", async () => {
  const [name, deadLetters] = [await prepare("a"), await prepare()];
  await assert.rejects(
    client.process({ group: name, stream: name, deadLetters }, () => undefined as never),
    /must return a Batch/,
  );
  assert.deepEqual([...(await client.committedOffsets(name, name)).values()], [0n]);
});

test("a handler's changes to an event's bytes reach no retry and no dead letter", async () => {
  const [name, deadLetters, stop] = [await prepare(), await prepare(), new AbortController()];
  await client.append(name, "v", { key: "k", headers: { name: "h" } });
  const bytesOf = (records: StreamRecord[]) => records.flatMap((it) => [it.key, it.value, it.headers[0]?.[1]]);
  const seen: string[] = [];
  const options = { group: name, stream: name, deadLetters, signal: stop.signal };
  const running = client.process(options, (records) => {
    seen.push(`${bytesOf(records)}`);
    for (const bytes of bytesOf(records)) bytes?.fill(0);
    throw records[0]?.lastError ? new DeadLetter("again") : new Error("the card was declined");
  });
  using dead = await client.tail(deadLetters);
  const letter = await dead.poll();
  stop.abort();
  await running;
  assert.deepEqual([seen[1], `${bytesOf(letter)}`], ["k,v,h", "k,v,h"]);
});

test("a poll that loses a race delivers nothing", async () => {
  const name = await prepare("a", "b");
  await using consumer = await client.join({ group: name, stream: name });
  using tail = await client.tail(name);
  for (const reader of [tail, consumer]) {
    const loser = reader.poll();
    await Promise.race([loser, "stop"]);
    await loser;
    await consumer.commit();
    assert.equal((await client.committedOffsets(name, name)).size, 0);
    assert.match(text(await Promise.race([reader.poll({ timeoutMs: 30_000 })])), /^a/);
  }
  await consumer.commit();
  assert.equal((await client.committedOffsets(name, name)).size, 1);
});

test("a poll that has lost a race takes no events from a later poll that is awaited", async () => {
  const name = await prepare();
  using tail = await client.tail(name);
  await Promise.race([tail.poll(), "stop"]);
  const later = tail.poll({ timeoutMs: 30_000 });
  await client.append(name, "a");
  assert.equal(text(await later), "a");
});

test("a program that polls ahead gets each event once, from the result that it reads first", async () => {
  const name = await prepare("a");
  await using consumer = await client.join({ group: name, stream: name });
  using tail = await client.tail(name);
  for (const reader of [tail, consumer]) {
    const poll = async () => reader.poll();
    const results = [await poll(), await poll()];
    assert.deepEqual(results.map(text), ["a", ""]);
  }
});

test("a dead letter keeps all 64 bits of its event's creation time", async () => {
  const [stream, deadLetters] = [await prepare(), await prepare()];
  const times = [1n, -5n, 2n ** 53n + 1n, 1799999999123456789n, -1799999999123456789n, 2n ** 63n - 1n];
  const batch = new Batch();
  for (const time of times) {
    const event = batch.append(stream, "v").message.events.at(-1)?.event ?? assert.fail();
    event.createdMs = BigInt.asUintN(64, time);
  }
  await client.commit(batch);
  const stop = new AbortController();
  const processing = client.process({ group: stream, stream, deadLetters, signal: stop.signal }, () => {
    throw new DeadLetter("bad");
  });
  const tail = await client.tail(deadLetters, "oldest");
  const letters = await take(tail, times.length);
  tail.close();
  stop.abort();
  await processing;
  assert.deepEqual(letters.map(exactCreatedMs), times);
  assert.deepEqual(
    letters.map((it) => it.createdMs),
    times.map(Number),
  );
});
