/** The retry rules, against a scripted node, because a real one cannot be made to give these responses in turn. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, createServer } from "node:net";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Batch, ChosenId, Client, GeneratedId, Key, UnknownOutcomeError } from "kore-client";
import { frame } from "../src/codec.js";
import { PIPELINE_OPENING } from "../src/connection.js";
import { FrameReader } from "../src/frames.js";
import * as pb from "../src/messages.js";
import { eventually, TIMEOUT_MS } from "./support.js";

type Step = pb.DeepPartial<pb.CallResponse> | "close" | "silence";

const COMMITTED = { committed: {} };
const BUSY = { notAttempted: { busy: {} } };
const MALFORMED = { notAttempted: { invalid: { malformed: "no" } } };
const TIMED_OUT = { unknown: pb.UnknownOutcome.UNKNOWN_OUTCOME_TIMED_OUT };
const TOO_OLD = { unknown: pb.UnknownOutcome.UNKNOWN_OUTCOME_TOO_OLD };
const KEY = new Key("t", "k");
const BATCH = new Batch().put(KEY, "v");

/** Returns a client, and the batches that the node has got. The last step repeats. */
async function scripted(t: TestContext, script: Step[], timeoutMs = TIMEOUT_MS): Promise<[Client, pb.Batch[]]> {
  const batches: pb.Batch[] = [];
  const server = createServer((socket) => {
    const frames = new FrameReader();
    let opening: Buffer | undefined = Buffer.alloc(0);
    const respond = (message: Buffer) => {
      const { correlationId, batch } = pb.Call.decode(message);
      const step = batch ? (script[batches.push(batch) - 1] ?? script.at(-1)) : { description };
      if (step === "close") socket.destroy();
      else if (step !== "silence")
        socket.write(frame(pb.CallResponse.encode(pb.CallResponse.create({ ...step, correlationId })).finish()));
    };
    socket
      .on("error", () => {})
      .on("data", (piece) => {
        if (!opening) return frames.push(piece, respond);
        opening = Buffer.concat([opening, piece]);
        if (!opening.includes(PIPELINE_OPENING)) return;
        frames.push(opening.subarray(opening.indexOf(PIPELINE_OPENING) + PIPELINE_OPENING.length), respond);
        opening = undefined;
      });
  });
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  const [address, one] = [`127.0.0.1:${(server.address() as AddressInfo).port}`, { replicas: [1] }];
  const map = { version: 1n, members: [{ node: 1, address }], control: one, partitions: [one] };
  const description = { map, node: 1, leaders: [{ partition: 0, leader: 1, term: 1n }] };
  const client = await Client.connect({ servers: [address], tls: false, token: "", timeoutMs });
  t.after(() => client.close());
  return [client, batches];
}

test("only a final response settles a batch that may have run", async (t) => {
  const cases: [Step[], string][] = [
    [[BUSY, TIMED_OUT, "close", {}, COMMITTED], "committed"],
    [[TIMED_OUT, { aborted: { dropped: {} } }], "AbortedError"],
    [[BUSY, MALFORMED], "NotAttemptedError"],
    [[TIMED_OUT, MALFORMED], "UnknownOutcomeError"],
    [["close", { notAttempted: { invalid: { idFromFuture: {} } } }], "UnknownOutcomeError"],
    [[TOO_OLD], "UnknownOutcomeError"],
    [[{ endOffset: 7n }], "UnknownOutcomeError"],
  ];
  for (const [script, expected] of cases) {
    const [client, batches] = await scripted(t, script);
    const outcome = await client.commit(BATCH).catch((error) => error);
    assert.equal(outcome.name ?? "committed", expected);
    assert.deepEqual(
      batches,
      script.map(() => batches[0]),
    );
    if (outcome instanceof UnknownOutcomeError) assert.deepEqual({ ...outcome.id }, batches[0]?.id?.generated);
  }
});

test("an abort or a close leaves a sent batch unknown, and an unsent one unsent", async (t) => {
  const [client, batches] = await scripted(t, ["silence"]);
  const isUnknown = (error: unknown) => error instanceof UnknownOutcomeError && error.id !== undefined;
  await assert.rejects(client.commit(BATCH, { signal: AbortSignal.abort() }), { name: "AbortError" });
  const stop = new AbortController();
  const [aborted, closed] = [client.commit(BATCH, { signal: stop.signal }), client.commit(BATCH)];
  await eventually(() => batches.length === 2);
  stop.abort();
  await assert.rejects(aborted, isUnknown);
  client.close();
  await assert.rejects(closed, isUnknown);
  await assert.rejects(client.commit(BATCH), { name: "NotAttemptedError", reason: "closed" });
  assert.equal(batches.length, 2);
});

test("a reused buffer, or a part that is added later, reaches no copy of a batch", async (t) => {
  const [client, batches] = await scripted(t, [TIMED_OUT, COMMITTED]);
  const value = Buffer.from("old");
  const batch = new Batch().put(KEY, value);
  value.write("new");
  const committed = client.commit(batch);
  batch.delete(new Key("t", "other"));
  await committed;
  assert.deepEqual(
    batches.map((it) => it.writes.map(({ put }) => `${Buffer.from(put?.value ?? [])}`)),
    [["old"], ["old"]],
  );
});

test("the budget ends retries", async (t) => {
  const hundred = [...Array(100).keys()];
  const [client, batches] = await scripted(t, [COMMITTED, BUSY]);
  // This connects first, because a call that has waited for a leader is exempt.
  await client.commit(BATCH);
  await Promise.all(hundred.map(() => assert.rejects(client.commit(BATCH), { reason: "busy", retryable: true })));
  assert.equal(batches.length, 1 + 150);
});

test("a chosen ID needs its first send, or to be called undated", () => {
  const wrong = [undefined, "route", {}, { firstSent: new Date(Number.NaN) }, { firstSent: new Date(), undated: true }];
  for (const options of wrong)
    assert.throws(() => new ChosenId("pay", 3_600_000, options as never), /firstSent.*undated: true/);
});

test("a token is never sent without TLS", async () => {
  await assert.rejects(Client.connect({ servers: ["nowhere"], token: "secret", tls: false }), /without TLS/);
});

test("a call on an idle client times out, without waiting for the next idle refresh", {
  timeout: 25_000,
}, async (t) => {
  const [client] = await scripted(t, [COMMITTED, "silence"], 3000);
  await client.commit(BATCH);
  await sleep(200);
  await assert.rejects(client.commit(BATCH), { name: "UnknownOutcomeError" });
});

test("a batch that cannot be encoded leaves nothing in the next", async (t) => {
  const [client, batches] = await scripted(t, [COMMITTED]);
  await assert.rejects(client.commit(BATCH, { id: new GeneratedId(0n, -1n) }), /too large/);
  await client.commit(BATCH);
  assert.deepEqual(
    batches.map((it) => it.writes.length),
    [1],
  );
});

test("a caller that repeats a refused call at once is paced", async (t) => {
  const forLong = { notAttempted: { busy: { retryAfterMs: 3_600_000 } } };
  const [client, batches] = await scripted(t, [...Array(15).fill(forLong), COMMITTED]);
  const began = performance.now();
  for (let n = 0; n < 15; n++) await assert.rejects(client.commit(BATCH), { reason: "busy" });
  await client.commit(BATCH);
  assert.ok(performance.now() - began >= 900);
  assert.equal(batches.length, 16);
});

test("a call that is refused for lack of room is sent again at once", async (t) => {
  const [client] = await scripted(t, [COMMITTED, { notAttempted: { nearLimit: {} } }]);
  // This connects first, because a call that has waited for a leader is retried until its deadline.
  await client.commit(BATCH);
  const refused = () => assert.rejects(client.commit(BATCH), { reason: "near_limit" });
  for (let round = 0; round < 2; round++) await Promise.all(Array.from({ length: 700 }, refused));
});
