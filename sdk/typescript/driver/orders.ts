/** The main job, as `sdk/README.md` specifies it. */

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { crc32 } from "@node-rs/crc32";
import { Batch, type Client, type Consumer, type EventOffset, Key, type Row } from "kore-client";
import type { Json } from "./contract.js";

const TTL = { ttlMs: 30_000 };

interface Order {
  key: Key;
  merchant: string;
  updates: number;
  row?: Row;
}

let unusedRandom = Buffer.alloc(0);

function random(size: number): Buffer {
  const bytes = unusedRandom.length < size ? randomBytes(1 << 16) : unusedRandom;
  unusedRandom = bytes.subarray(size);
  return bytes.subarray(0, size);
}

function digest(value: Buffer, { partition, offset }: EventOffset): bigint {
  return BigInt(crc32(value) + partition) * (offset + 1n);
}

function micros(): number {
  return Math.floor(performance.now() * 1000);
}

function percentile(samples: number[], share: number): number {
  return Float64Array.from(samples).sort()[Math.floor(samples.length * share)] ?? 0;
}

export class Job {
  readonly #latencies: number[] = [];
  readonly #deliveries: number[] = [];
  #sent = 0n;
  // The members run until they have this many events, or until the deadline.
  #total = Infinity;
  #deadline = Infinity;

  constructor(
    private readonly client: Client,
    private readonly request: Json,
  ) {}

  async run(): Promise<Json> {
    const { stream, groups } = this.request;
    const members = await Promise.all(
      Array.from({ length: groups }, (_, n) =>
        this.client.join({ group: `${stream}-${n}`, stream, autoCommitMs: 1000 }),
      ),
    );
    const [elapsed, ...digests] = await Promise.all([this.#produce(), ...members.map((it) => this.#consume(it))]);
    assert(
      digests.every((it) => it === this.#sent),
      "a group's digest differs from the workers'",
    );
    return {
      updates: this.#total,
      elapsed_us: elapsed,
      p50_us: percentile(this.#latencies, 0.5),
      p99_us: percentile(this.#latencies, 0.99),
      delivery_p99_us: percentile(this.#deliveries, 0.99),
    };
  }

  async #produce(): Promise<number> {
    await sleep(1000);
    const began = micros();
    try {
      await Promise.all(
        Array.from({ length: this.request.workers }, () => this.#work(began + this.request.duration_ms * 1000)),
      );
    } finally {
      [this.#total, this.#deadline] = [this.#latencies.length, micros() + 30e6];
    }
    return micros() - began;
  }

  #newOrder(): Order {
    const merchant = `merchant-${Math.random() < 0.3 ? 0 : Math.floor(100_000 ** Math.random())}`;
    return { key: new Key(this.request.table, random(40)), merchant, updates: 0 };
  }

  async #work(end: number): Promise<void> {
    const orders: (Order | undefined)[] = [];
    for (let turn = 0; micros() < end; turn = (turn + 1) % 16) {
      const order = orders[turn] ?? this.#newOrder();
      await this.#update(order);
      orders[turn] = order.updates < 4 ? order : undefined;
    }
  }

  async #update(order: Order): Promise<void> {
    const began = micros();
    const seen = await this.client.get(order.key);
    const isLast =
      seen && order.row ? seen.version === order.row.version && seen.value.equals(order.row.value) : seen === order.row;
    assert(isLast, "a get did not find the order's last commit");
    const [claim, value, event] = [new Key(this.request.table, random(40)), random(200), random(300)];
    event.writeBigUInt64BE(BigInt(began));
    const batch = new Batch()
      .expectAbsent(claim)
      .expectUnchanged(order.key, seen)
      .put(claim, random(60), TTL)
      .put(order.key, value, ++order.updates === 4 ? TTL : {})
      .append(this.request.stream, event, { key: order.merchant });
    const id = Math.random() < 0.01 ? this.client.generateId(batch) : undefined;
    const { writes, events } = await this.client.commit(batch, { id });
    this.#latencies.push(micros() - began);
    if (id) {
      const again = await this.client.commit(batch, { id });
      assert.deepEqual([again.writes, again.events], [writes, events], "a replay differs");
    }
    assert(events[0] && writes[1]?.version);
    this.#sent += digest(event, events[0]);
    order.row = { value, version: writes[1].version };
  }

  async #consume(consumer: Consumer): Promise<bigint> {
    const next = new Map<number, bigint>();
    let [count, received] = [0, 0n];
    while (count < this.#total && micros() < this.#deadline) {
      const records = await consumer.poll({ timeoutMs: 100 });
      for (const it of records) {
        assert(it.value && it.offset === (next.get(it.partition) ?? 0n), "a member got a gap or a repeat");
        next.set(it.partition, it.offset + 1n);
        received += digest(it.value, it);
      }
      count += records.length;
      if (records[0]?.value) this.#deliveries.push(micros() - Number(records[0].value.readBigUInt64BE()));
    }
    await consumer.leave();
    return received;
  }
}
