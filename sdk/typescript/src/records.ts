/** Decodes pages of Kafka record batches. */

import { crc32c } from "@node-rs/crc32";
import { DamagedPageError } from "./errors.js";
import type { Page } from "./messages.js";
import { type StreamRecord, toBytes } from "./values.js";

/** Where the fields of a record batch's header are. */
const AT = {
  length: 8,
  body: 12,
  magic: 16,
  crc: 17,
  attributes: 21,
  span: 23,
  time: 27,
  marker: 43,
  count: 57,
  records: 61,
};

/** The creation times that may be too large for a `number`. */
const largeCreationTimes = new WeakMap<StreamRecord, bigint>();

/** The record's `createdMs`, without rounding. */
export function exactCreatedMs(record: StreamRecord): bigint {
  return largeCreationTimes.get(record) ?? BigInt(record.createdMs);
}

/** Throws unless the page has exactly its offsets, less any that compaction has removed. */
export function decodePage(page: Page): StreamRecord[] {
  try {
    return decode(page);
  } catch (error) {
    throw new DamagedPageError(`partition ${page.partition}, from offset ${page.firstOffset}: ${error}`);
  }
}

function decode({ partition, batches, firstOffset, nextOffset: stop }: Page): StreamRecord[] {
  const records: StreamRecord[] = [];
  for (let next = firstOffset, rest = toBytes(batches); next < stop;) {
    const batch = firstBatch(rest);
    const first = batch.readBigUInt64BE();
    const covered = first + BigInt(batch.readUInt32BE(AT.span) + 1);
    const timeMs = Number(batch.readBigInt64BE(AT.time));
    const isCompacted = batch.readBigInt64BE(AT.marker) < -1n && first <= next;
    const reader = new RecordReader(batch);
    for (let left = batch.readUInt32BE(AT.count); left > 0; left--) {
      const record = reader.record(partition, first, timeMs);
      if (isCompacted && next < record.offset && record.offset < covered) next = record.offset;
      if (next >= stop || record.offset < next) continue;
      if (record.offset > next) throw new RangeError("a record is missing");
      records.push(record);
      next++;
    }
    if (isCompacted && next < covered) next = covered;
    rest = rest.subarray(batch.length);
  }
  return records;
}

function firstBatch(data: Buffer): Buffer {
  const end = AT.body + data.readUInt32BE(AT.length);
  if (end < AT.records || end > data.length || data[AT.magic] !== 2 || data.readUInt16BE(AT.attributes) !== 0) {
    throw new RangeError("a record batch is cut short, or has an unknown format");
  }
  if (crc32c(data.subarray(AT.attributes, end)) !== data.readUInt32BE(AT.crc)) {
    throw new RangeError("a record batch does not match its checksum");
  }
  return data.subarray(0, end);
}

class RecordReader {
  #at = AT.records;

  constructor(private readonly batch: Buffer) {}

  record(partition: number, first: bigint, timeMs: number): StreamRecord {
    const end = this.#varint() + this.#at;
    this.#at++; // The attributes are unused.
    const deltaAt = this.#at;
    const delta = this.#varint();
    const large =
      Math.abs(delta) < 2 ** 52 ? undefined : BigInt.asIntN(64, BigInt(timeMs) + this.#exactVarint(deltaAt));
    const createdMs = large === undefined ? timeMs + delta : Number(large);
    const offset = first + BigInt(this.#varint());
    const key = this.#field();
    const value = this.#field();
    const headers: [string, Buffer | undefined][] = [];
    for (let left = this.#varint(); left > 0; left--) headers.push([this.#field()?.toString() ?? "", this.#field()]);
    if (this.#at !== end || end > this.batch.length) throw new RangeError("a record is malformed");
    const record = { partition, offset, timeMs, createdMs, key, value, headers };
    if (large !== undefined) largeCreationTimes.set(record, large);
    return record;
  }

  /** Decodes again the number that was just read from `start`. */
  #exactVarint(start: number): bigint {
    const value = this.batch.subarray(start, this.#at).reduceRight((sum, it) => (sum << 7n) | BigInt(it & 0x7f), 0n);
    return (value >> 1n) ^ -(value & 1n);
  }

  #varint(): number {
    let value = 0;
    for (let scale = 1; scale <= 2 ** 63; scale *= 128) {
      const byte = this.batch.readUInt8(this.#at++);
      value += (byte & 0x7f) * scale;
      if (byte < 0x80) return value % 2 ? -(value + 1) / 2 : value / 2;
    }
    throw new RangeError("a number is too long");
  }

  #field(): Buffer | undefined {
    const size = this.#varint();
    if (size === -1) return undefined;
    if (size < 0) throw new RangeError("a length is negative");
    this.#at += size;
    return this.batch.subarray(this.#at - size, this.#at);
  }
}
