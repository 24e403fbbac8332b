import type * as pb from "./messages.js";
import {
  copyBytes,
  copyOptionalBytes,
  type Data,
  type Integer,
  ifGiven,
  Key,
  type Row,
  toMillis,
  toPartition,
  toSigned,
  toUnsigned,
} from "./values.js";

type HeaderValue = Data | null | undefined;

export interface AppendOptions {
  key?: Data;
  headers?: Record<string, HeaderValue> | Iterable<readonly [string, HeaderValue]>;
  /** By default the event's key, or else its value, chooses the partition. */
  partition?: number;
  createdMs?: number;
}

export interface AddOptions {
  floor?: Integer;
  ceiling?: Integer;
  /** The add keeps its bounds, runs concurrently with other adds, and returns no sum. */
  escrow?: boolean;
}

export function keyMessage(key: Key): pb.Key {
  if (!(key instanceof Key)) throw new TypeError("expected a Key");
  return { table: key.table, bytes: key.name, routingKey: key.routingKey };
}

/**
 * Conditions, reads, writes and events that commit atomically, across any tables and streams.
 *
 * Conditions and reads see the state just before the batch's own writes. Each method copies its bytes and returns
 * the batch. One that throws leaves the batch as it was.
 */
export class Batch {
  /** @internal */
  readonly message: pb.Batch = {
    id: undefined,
    conditions: [],
    reads: [],
    writes: [],
    events: [],
    offsetCommits: [],
    traceparent: "",
    checksOffsets: false,
  };

  /** A batch with the same parts, to which more can be added. */
  clone(): Batch {
    const [copy, { conditions, reads, writes, events }] = [new Batch(), this.message];
    Object.assign(copy.message, {
      conditions: [...conditions],
      reads: [...reads],
      writes: [...writes],
      events: [...events],
    });
    return copy.withTraceparent(this.message.traceparent);
  }

  get isEmpty(): boolean {
    const { conditions, reads, writes, events } = this.message;
    return conditions.length + reads.length + writes.length + events.length === 0;
  }

  expectAbsent(key: Key): this {
    return this.#expect({ key: keyMessage(key), absent: {} });
  }

  expectPresent(key: Key): this {
    return this.#expect({ key: keyMessage(key), present: {} });
  }

  expectVersion(key: Key, version: Integer): this {
    return this.#expect({ key: keyMessage(key), version: toUnsigned(version) });
  }

  expectValue(key: Key, value: Data): this {
    return this.#expect({ key: keyMessage(key), value: copyBytes(value) });
  }

  /** Expects the key to be as a read saw it. */
  expectUnchanged(key: Key, seen: Row | undefined): this {
    return seen ? this.expectVersion(key, seen.version) : this.expectAbsent(key);
  }

  expectNextOffset(stream: string, partition: number, offset: Integer): this {
    this.message.conditions.push({
      nextOffset: { stream, partition: toPartition(partition), offset: toUnsigned(offset) },
    });
    return this;
  }

  read(key: Key): this {
    this.message.reads.push(keyMessage(key));
    return this;
  }

  /** Sets the key, and replaces any expiry time that it had. */
  put(key: Key, value: Data, { ttlMs }: { ttlMs?: number } = {}): this {
    this.message.writes.push({
      key: keyMessage(key),
      put: { value: copyBytes(value), ttlMs: ifGiven(ttlMs, toMillis) },
    });
    return this;
  }

  delete(key: Key): this {
    this.message.writes.push({ key: keyMessage(key), delete: {} });
    return this;
  }

  /** Adds to a counter. An add with a bound aborts the batch if the sum would pass it, and otherwise returns the sum. */
  add(key: Key, delta: Integer, { floor, ceiling, escrow = false }: AddOptions = {}): this {
    const add = {
      delta: toSigned(delta),
      floor: ifGiven(floor, toSigned),
      ceiling: ifGiven(ceiling, toSigned),
      escrow,
    };
    this.message.writes.push({ key: keyMessage(key), add });
    return this;
  }

  /** Appends an event. A `null` value is a tombstone. */
  append(stream: string, value: Data | null, { key, headers = [], partition, createdMs }: AppendOptions = {}): this {
    const pairs = Symbol.iterator in headers ? [...headers] : Object.entries(headers);
    const event = {
      key: copyOptionalBytes(key),
      value: value === null ? undefined : copyBytes(value),
      headers: pairs.map(([name, header]) => ({ name, value: copyOptionalBytes(header) })),
      createdMs: ifGiven(createdMs, toMillis),
    };
    this.message.events.push({ stream, partition: ifGiven(partition, toPartition), event });
    return this;
  }

  /**
   * Gives each event this W3C `traceparent` as a header, unless it has its own. A retry may have another one, and is
   * still the same batch.
   */
  withTraceparent(traceparent: string | undefined): this {
    this.message.traceparent = String(traceparent ?? "");
    return this;
  }

  #expect(key: pb.KeyCondition): this {
    this.message.conditions.push({ key });
    return this;
  }
}
