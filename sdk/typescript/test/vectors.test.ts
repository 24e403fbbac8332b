import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { crc32c } from "@node-rs/crc32";
import { DamagedPageError, GeneratedId, UnknownOutcomeError } from "kore-client";
import { stringify } from "lossless-json";
import { batchFrom, errorJson, idFrom, type Json, parseJson, receiptJson, recordJson } from "../driver/contract.js";
import { ClusterMap, murmur2, partitionOf } from "../src/cluster-map.js";
import { callHead, encodeCall, idMessage, receiptOf, refusalOf, unknownReason } from "../src/codec.js";
import { destination, login, PIPELINE_OPENING } from "../src/connection.js";
import { FrameReader } from "../src/frames.js";
import * as pb from "../src/messages.js";
import { isFatal, isOvertaken } from "../src/processor.js";
import { decodePage } from "../src/records.js";
import { tailOpening } from "../src/subscriptions.js";
import { PACKAGE } from "./support.js";

const VECTORS = parseJson(readFileSync(join(PACKAGE, "../vectors.json"), "utf8"));
const bytes = (hex: string) => Buffer.from(hex, "hex");
const responseIn = (frame: string) => pb.CallResponse.decode(bytes(frame).subarray(4));
const asJson = (value: unknown) => parseJson(`${stringify(value)}`);

test("hashes and generated IDs match the vectors", () => {
  for (const it of VECTORS.hashes) {
    assert.equal(murmur2(bytes(it.bytes)), it.murmur2);
    for (const count in it.partition) assert.equal(partitionOf(bytes(it.bytes), Number(count)), it.partition[count]);
  }
  for (const it of VECTORS.generated_ids) {
    const id = GeneratedId.of(it.time_ms, it.partition, BigInt(`0x${it.random}`));
    assert.deepEqual([`${id}`, id], [it.text, GeneratedId.parse(it.text)]);
  }
});

test("openings match the vectors", () => {
  const it = VECTORS.openings;
  const stream = pb.StreamInfo.create({ name: it.tail.stream, id: it.tail.stream_id });
  assert.deepEqual(
    destination(BigInt(`0x${it.destination.cluster}`), it.destination.node),
    bytes(it.destination.bytes),
  );
  assert.deepEqual(login(it.login.token), bytes(it.login.bytes));
  assert.deepEqual(PIPELINE_OPENING, bytes(it.pipeline.bytes));
  assert.deepEqual(tailOpening(stream, [...(["oldest", 300n, "end"] as const).entries()], false), bytes(it.tail.bytes));
});

test("batches have the vectors' frames and homes", () => {
  const map = new ClusterMap(responseIn(VECTORS.description.frame).description?.map ?? assert.fail());
  for (const it of VECTORS.batches) {
    const batch = { ...batchFrom(it.batch).message, id: it.batch.id && idMessage(idFrom(it.batch.id)) };
    const body = encodeCall({ batch });
    assert.deepEqual(
      [Buffer.concat([callHead(1, 4500, body.length), body]), map.home(batch)],
      [bytes(it.frame), it.home],
    );
  }
});

function outcomeIn(frame: string) {
  const response = responseIn(frame);
  if (response.notAttempted) throw refusalOf(response.notAttempted);
  if (response.unknown !== undefined) throw new UnknownOutcomeError(unknownReason(response.unknown));
  return receiptOf(response);
}

test("a processor has the vectors' verdicts", () => {
  for (const { frame, reason, verdict } of VECTORS.verdicts) {
    const hasVerdict = (error: unknown) =>
      verdict === (isFatal(error) ? "stop" : isOvertaken(error) ? "rewind" : "retry");
    assert.throws(() => outcomeIn(frame), hasVerdict, reason);
  }
});

test("responses mean what the vectors say", () => {
  for (const it of VECTORS.responses) {
    let got: Json;
    try {
      got = asJson(receiptJson(outcomeIn(it.frame)));
    } catch (error) {
      got = asJson(errorJson(error));
    }
    assert.deepEqual(got, { ...got, ...(it.ok ?? it.error) });
  }
});

test("pages have the vectors' records, or are damaged", () => {
  for (const it of VECTORS.pages) {
    const page = pb.Page.create({
      batches: bytes(it.batches),
      firstOffset: BigInt(it.first_offset),
      nextOffset: BigInt(it.next_offset),
    });
    if (it.damaged) assert.throws(() => decodePage(page), DamagedPageError, it.name);
    else assert.deepEqual(asJson(decodePage(page).map(recordJson)), it.records, it.name);
  }
});

test("only a compacted record batch may lack offsets", () => {
  const offsets = (marker: bigint) => {
    // The first record batch has offsets 10 to 12. This one covers 10 to 19.
    const all = bytes(VECTORS.pages[0].batches);
    const batches = all.subarray(0, 12 + all.readUInt32BE(8));
    batches.writeUInt32BE(9, 23);
    batches.writeBigInt64BE(marker, 43);
    batches.writeUInt32BE(crc32c(batches.subarray(21)), 17);
    return decodePage(pb.Page.create({ batches, firstOffset: 11n, nextOffset: 20n })).map((it) => it.offset);
  };
  assert.deepEqual(offsets(-2n), [11n, 12n]);
  assert.throws(() => offsets(-1n), DamagedPageError);
});

test("frames may arrive in any pieces", () => {
  const frames: Buffer[] = [...VECTORS.responses.map((it: Json) => bytes(it.frame)), Buffer.alloc(4)];
  const data = Buffer.concat(frames);
  for (let size = 1; size < 70; size++) {
    const [reader, got] = [new FrameReader(), [] as Buffer[]];
    for (let at = 0; at < data.length; at += size) reader.push(data.subarray(at, at + size), (it) => got.push(it));
    assert.deepEqual(
      got,
      frames.map((it) => it.subarray(4)),
    );
  }
});
