/** The values that an application gives and gets. Nothing is rounded or coerced: a bad argument throws. */

/** Text is sent as UTF-8. What comes back is always a `Buffer`. */
export type Data = string | Uint8Array;

/** A 64-bit number. A `number` must be a safe integer. What comes back is always a `bigint`. */
export type Integer = bigint | number;

/** Shares the memory of bytes. */
export function toBytes(data: Data): Buffer {
  if (typeof data === "string") {
    // UTF-8 would replace the half, and two keys would become one.
    if (!data.isWellFormed()) throw new TypeError("the string has half of a surrogate pair");
    return Buffer.from(data);
  }
  if (Buffer.isBuffer(data)) return data;
  if (!ArrayBuffer.isView(data)) throw new TypeError(`expected a string or a Uint8Array, but got ${typeof data}`);
  return Buffer.from(data.buffer, data.byteOffset, data.byteLength);
}

/** The application may reuse its buffer afterwards. */
export function copyBytes(data: Data): Buffer {
  return typeof data === "string" ? toBytes(data) : Buffer.from(toBytes(data));
}

export function copyOptionalBytes(data: Data | null | undefined): Buffer | undefined {
  return ifGiven(data ?? undefined, copyBytes);
}

function toBigInt(value: Integer): bigint {
  if (typeof value !== "bigint" && !Number.isSafeInteger(value)) {
    throw new RangeError(`${value} is neither a bigint nor a safe integer`);
  }
  return BigInt(value);
}

export function toSigned(value: Integer): bigint {
  const exact = toBigInt(value);
  if (BigInt.asIntN(64, exact) !== exact) throw new RangeError(`${value} does not fit in 64 bits`);
  return exact;
}

export function toUnsigned(value: Integer): bigint {
  const exact = toBigInt(value);
  if (BigInt.asUintN(64, exact) !== exact) throw new RangeError(`${value} is negative, or does not fit in 64 bits`);
  return exact;
}

/** Rounds up, because a TTL is a lower bound. */
export function toMillis(ms: number): bigint {
  if (typeof ms !== "number") throw new TypeError(`expected a number of milliseconds, but got ${ms}`);
  return toUnsigned(Math.ceil(ms));
}

export function toPartition(partition: number): number {
  if (partition >>> 0 !== partition) throw new RangeError(`${partition} is not a partition's number`);
  return partition;
}

export function ifGiven<T, U>(value: T | undefined, convert: (value: T) => U): U | undefined {
  return value === undefined ? undefined : convert(value);
}

/** A key in a table. A routing key chooses its partition, and is part of its identity. */
export class Key {
  readonly name: Buffer;
  readonly routingKey: Buffer | undefined;

  constructor(
    readonly table: string,
    name: Data,
    routingKey?: Data,
  ) {
    if (typeof table !== "string") throw new TypeError("a table's name must be a string");
    this.name = copyBytes(name);
    this.routingKey = copyOptionalBytes(routingKey);
  }

  equals(other: Key | undefined): boolean {
    if (this.table !== other?.table || !this.name.equals(other.name)) return false;
    const [ours, theirs] = [this.routingKey, other.routingKey];
    return ours && theirs ? ours.equals(theirs) : ours === theirs;
  }
}

/** A key's value. Its versions only rise, but they are not consecutive. */
export interface Row {
  value: Buffer;
  version: bigint;
  expiresMs?: number;
}

/** An ID from `generateId`. The cluster remembers it for 60 seconds by default. */
export class GeneratedId {
  constructor(
    readonly high: bigint,
    readonly low: bigint,
  ) {}

  static of(timeMs: number, partition: number, random: bigint): GeneratedId {
    return new GeneratedId((BigInt(timeMs) << 16n) | BigInt(partition), random);
  }

  /** Reads what `toString` gives. */
  static parse(text: string): GeneratedId {
    if (!/^[0-9a-f]{32}$/i.test(text)) throw new RangeError(`${text} is not a generated ID, which has 32 hex digits`);
    return new GeneratedId(BigInt(`0x${text.slice(0, 16)}`), BigInt(`0x${text.slice(16)}`));
  }

  toString(): string {
    return ((this.high << 64n) | this.low).toString(16).padStart(32, "0");
  }

  toJSON(): string {
    return this.toString();
  }
}

export type ChosenIdOptions = { routingKey?: Data } & (
  | {
      /**
       * When the batch was first sent. Note it once, before that send, and store it with the name if the program may
       * restart. A retry that gives the same time is never applied again: `keepMs` after that, it is `too_old`.
       */
      firstSent: Date;
      undated?: false;
    }
  | {
      /**
       * The ID is new again `keepMs` after its batch ran, and a retry is then applied a second time. It cannot be
       * cancelled, and `keepMs` must be at least 10 minutes.
       */
      undated: true;
      firstSent?: undefined;
    }
);

/** An ID like an idempotency key. It needs either `firstSent` or `undated`. */
export class ChosenId {
  readonly routingKey: Data | undefined;
  /** In milliseconds since the Unix epoch, unless the ID is undated. */
  readonly firstSentMs: number | undefined;

  constructor(
    readonly name: Data,
    readonly keepMs: number,
    options: ChosenIdOptions,
  ) {
    const { firstSent, undated = false, routingKey } = options ?? {};
    if (undated ? firstSent !== undefined : !(firstSent instanceof Date && firstSent.getTime() >= 0))
      throw new TypeError(
        "a chosen ID needs { firstSent }, the Date of its batch's first send, which every retry repeats. " +
          "Or give { undated: true } in its place: a retry after keepMs is then applied again",
      );
    this.routingKey = routingKey;
    this.firstSentMs = firstSent?.getTime();
  }

  toString(): string {
    return toBytes(this.name).toString();
  }
}

export type RequestId = GeneratedId | ChosenId;

/** Only an add with a bound has a sum. An add with none, or in escrow, has no version either. */
export interface WriteResult {
  version?: bigint;
  sum?: bigint;
}

export interface EventOffset {
  partition: number;
  offset: bigint;
}

/** The results of a batch that committed, in the batch's order. */
export interface Receipt {
  /** Empty in a replay, if an operator has freed the values. */
  reads: (Row | undefined)[];
  writes: WriteResult[];
  events: EventOffset[];
  id?: RequestId;
  /** Another copy of the request committed it, and this one changed nothing. */
  replayed: boolean;
}

/** An event as a reader gets it. An absent key or value differs from an empty one. */
export interface StreamRecord {
  readonly partition: number;
  readonly offset: bigint;
  /** When it committed. */
  readonly timeMs: number;
  /** It is rounded beyond 2^53, but exact in a dead letter. */
  readonly createdMs: number;
  readonly key: Buffer | undefined;
  readonly value: Buffer | undefined;
  readonly headers: readonly (readonly [name: string, value: Buffer | undefined])[];
}

/**
 * Where to start reading a partition: at the oldest event that is retained, after every event that has committed,
 * at an offset, or at the first event that committed at or after a time.
 */
export type Start = "oldest" | "end" | bigint | Date;

export function checkStart(start: Start): void {
  if (typeof start === "bigint") toUnsigned(start);
  else if (start instanceof Date ? Number.isNaN(start.getTime()) : start !== "oldest" && start !== "end") {
    throw new TypeError(`a start is "oldest", "end", a bigint or a Date, and not ${start}`);
  }
}

/** A row that a scan found. `valueBytes` is its value's size, even if that is left out. */
export interface Entry {
  key: Key;
  row: Row;
  valueBytes: number;
  /** Set if `row.expiresMs` may be far from the true time. Do not copy such a row. */
  expiryInDoubt?: true;
}

export interface TableSize {
  rows: number;
  storedBytes: number;
}

/** An event of a table's change stream. An add is a put of the sum. */
export interface Change {
  op: "put" | "delete" | "expire";
  name: Buffer;
  routingKey?: Buffer;
  /** After an expiry, the value that expired, if it had at most 4 KiB. */
  value?: Buffer;
  version: bigint;
  expiresMs?: number;
}

export function parseChange(record: StreamRecord): Change {
  const headers = new Map(record.headers);
  const text = (name: string) => headers.get(name)?.toString();
  const op = text("kore.op");
  if ((op !== "put" && op !== "delete" && op !== "expire") || !record.key) {
    throw new TypeError("the event is not from a change stream");
  }
  return {
    op,
    name: record.key,
    routingKey: headers.get("kore.routing_key"),
    value: headers.get("kore.expired_value") ?? record.value,
    version: BigInt(text("kore.version") ?? 0),
    expiresMs: ifGiven(text("kore.expires"), Number),
  };
}
