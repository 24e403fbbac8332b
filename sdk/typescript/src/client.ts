import { type AppendOptions, Batch, keyMessage } from "./batch.js";
import { rowOf } from "./codec.js";
import {
  type Config,
  checkRange,
  type GroupConfig,
  policyWithDefaults,
  type RetryPolicy,
  withDefaults,
} from "./config.js";
import { Consumer } from "./consumer.js";
import { resolveHost } from "./dialling.js";
import { expected, hasReason, isOutage, NotAttemptedError } from "./errors.js";
import * as pb from "./messages.js";
import { Monitor } from "./monitor.js";
import { type Handler, Processor } from "./processor.js";
import { type Predicate, predicateMessages, type Totals, totalsOf } from "./query.js";
import { type CommitOptions, Requests } from "./requests.js";
import { Router } from "./router.js";
import {
  entriesOf,
  type FilterOptions,
  type Page,
  type RowOptions,
  type ScanOptions,
  scanMessage,
  scanPages,
} from "./scan.js";
import { describeAny } from "./seeds.js";
import { resolveEnds, Tail } from "./tail.js";
import { type Decide, update } from "./update.js";
import {
  type Data,
  type Entry,
  type EventOffset,
  type GeneratedId,
  type Integer,
  ifGiven,
  type Key,
  type Receipt,
  type RequestId,
  type Row,
  type Start,
  type TableSize,
  toMillis,
  toPartition,
  toUnsigned,
} from "./values.js";
import { monotonic, SILENCE_TIMEOUT, sleep } from "./waiting.js";

const JOIN_RETRY_DELAY = 200;
const WEEK_MS = 7 * 24 * 3_600_000;
const FOR_EVER_MS = 100 * 365 * 24 * 3_600_000;

export interface StreamOptions {
  /** The default is the cluster's number. */
  partitions?: number;
  /** The default is a week. */
  retentionMs?: number;
  /** For each partition. */
  retentionBytes?: Integer;
  ifAbsent?: boolean;
}

export interface ProcessOptions extends Omit<GroupConfig, "autoCommitMs">, RetryPolicy {
  /** Stops the processor, once a handler that is running has ended. */
  signal?: AbortSignal;
}

/** A connection to a cluster. One is enough for a process, which it keeps alive until it is closed. */
export class Client {
  readonly #router: Router;
  readonly #requests: Requests;

  private constructor(router: Router) {
    this.#router = router;
    this.#requests = new Requests(router);
    void new Monitor(router).run();
  }

  /** Gets the cluster's map from any one of the servers. */
  static async connect(given: Partial<Config> = {}): Promise<Client> {
    const config = withDefaults(given);
    const router = new Router(config, await describeAny(config));
    // A name's first look-up can take longer than a call may.
    await Promise.allSettled([...router.map.addresses.values()].map((it) => resolveHost(it)));
    return new Client(router);
  }

  /** Ends the client's connections, tails and calls. Leave any consumer groups first. */
  close(): void {
    this.#router.close();
  }

  [Symbol.dispose](): void {
    this.close();
  }

  /**
   * Applies the batch atomically and at most once. It resolves only if the batch committed. Otherwise it throws an
   * `AbortedError`, a `NotAttemptedError` or an `UnknownOutcomeError`.
   */
  commit(batch: Batch, options?: CommitOptions): Promise<Receipt> {
    return this.#requests.commit(batch, options);
  }

  /**
   * A read-modify-write. It reads the keys at one instant, and commits the batch that `decide` makes of their rows,
   * unless one of them has changed. Then it starts again, until the client's timeout, which covers the whole call.
   * Any other abort is thrown only if the rows are still current.
   */
  update(keys: readonly Key[], decide: Decide): Promise<Receipt> {
    return update(this.#requests, keys, decide);
  }

  /** A new ID, for a caller that wants to record it before it commits. */
  generateId(batch: Batch): GeneratedId {
    return this.#requests.generateId(batch.message);
  }

  /**
   * Answers "did this batch commit?", and changes nothing.
   *
   * It returns the receipt, or throws an `AbortedError`, or else an `UnknownOutcomeError`: `no_outcome` if a copy may
   * still arrive, `too_old` if the ID may be forgotten, or why the lookup failed.
   */
  inspect(id: RequestId): Promise<Receipt> {
    return this.#requests.lookUp("inspect", id);
  }

  /**
   * Like `inspect`, but final: an ID with no outcome is aborted as `cancelled`, and can never commit.
   *
   * A chosen ID needs the `firstSent` and `keepMs` that its batch was sent with.
   */
  cancel(id: RequestId): Promise<Receipt> {
    return this.#requests.lookUp("cancel", id);
  }

  /** Reads one key, linearizably. To read several at one instant, commit a batch of reads. */
  async get(key: Key, { signal }: { signal?: AbortSignal } = {}): Promise<Row | undefined> {
    const get = keyMessage(key);
    const { read } = await this.#requests.call({ get }, (map) => map.groupOfKey(get), { signal });
    return ifGiven(expected(read).row, rowOf);
  }

  /** Sets one key, and returns its new version. */
  async put(key: Key, value: Data, options?: { ttlMs?: number }): Promise<bigint> {
    return expected((await this.commit(new Batch().put(key, value, options))).writes[0]?.version);
  }

  async delete(key: Key): Promise<void> {
    await this.commit(new Batch().delete(key));
  }

  /** Publishes one event. */
  async append(stream: string, value: Data | null, options?: AppendOptions): Promise<EventOffset> {
    return expected((await this.commit(new Batch().append(stream, value, options))).events[0]);
  }

  /** The offset that the partition's next event will get. It is linearizable. */
  endOffset(stream: string, partition: number): Promise<bigint> {
    return this.#requests.endOffset(stream, partition);
  }

  /**
   * Yields the rows as of one instant. They are in key order if the table is ordered, or with `routingKey`, `from`,
   * `to` or `reverse`.
   */
  async *scan(table: string, options: RowOptions = {}): AsyncGenerator<Entry, void> {
    for await (const page of scanPages(this.#requests, scanMessage(table, options))) yield* entriesOf(table, page);
  }

  /** Returns up to `limit` rows in key order. To go on, in any process, pass the same options and the page's cursor. */
  async scanPage(table: string, options: RowOptions & { limit: number; cursor?: string | undefined }): Promise<Page> {
    const limit = Math.floor(options.limit);
    checkRange(1, { limit });
    const continuation = options.cursor ?? "";
    const scan = { ...scanMessage(table, options), span: pb.Scan_Span.SPAN_TABLE, limit, continuation };
    const result: Page = { entries: [], cursor: undefined };
    for await (const page of scanPages(this.#requests, scan)) {
      result.entries.push(...entriesOf(table, page));
      result.cursor = page.continuation || undefined;
      scan.limit = limit - result.entries.length;
      if (scan.limit <= 0 || options.index) break;
    }
    return result;
  }

  /** Counts the rows that `scan` would yield, and what they take on one replica. */
  async count(table: string, options: ScanOptions = {}): Promise<TableSize> {
    const size = { rows: 0, storedBytes: 0 };
    const scan = { ...scanMessage(table, options), detail: pb.Scan_Detail.DETAIL_COUNT };
    for await (const page of scanPages(this.#requests, scan)) {
      size.rows += Number(page.count);
      size.storedBytes += Number(page.storedBytes);
    }
    return size;
  }

  /** Counts the rows that `scan` would yield, and adds up the fields at the JSON Pointers in `sums`, on the nodes. */
  async totals(table: string, options: FilterOptions & { sums?: readonly string[] } = {}): Promise<Totals> {
    const scan = { ...scanMessage(table, options), detail: pb.Scan_Detail.DETAIL_TOTALS };
    scan.query = pb.Query.create({ ...scan.query, sums: [...(options.sums ?? [])] });
    let last: pb.Totals | undefined;
    for await (const page of scanPages(this.#requests, scan)) last = page.totals;
    return totalsOf(expected(last));
  }

  /**
   * Reads all the stream's partitions and any that it gains, or those in a map, each from its own start.
   *
   * Opening a tail of all partitions needs the control group, unless the start is `"oldest"`.
   */
  async tail(stream: string, start: Start | Map<number, Start> = "oldest"): Promise<Tail> {
    const last = start instanceof Map ? Math.max(0, ...[...start.keys()].map(toPartition)) : 0;
    // A partition that a stale map lacks would be taken for a new one, and read from its first event.
    const { info, mayBeStale } =
      start instanceof Map || start === "oldest"
        ? await this.#requests.stream(stream, last)
        : { info: (await this.#requests.latestMap()).stream(stream), mayBeStale: false };
    const starts = start instanceof Map ? start : new Map(Array<Start>(info.partitions).fill(start).entries());
    if (!starts.size || last >= info.partitions)
      throw new NotAttemptedError("unknown_partition", `${stream} has ${info.partitions} partitions`);
    const resolved = await resolveEnds(this.#requests, { info, starts });
    return new Tail(this.#requests, { info, starts: resolved, isWhole: starts !== start, mayBeStale });
  }

  /** Joins a consumer group. */
  join(config: GroupConfig): Promise<Consumer> {
    return Consumer.join(this.#requests, config);
  }

  /**
   * Joins a group, and processes each of its events exactly once until the signal aborts.
   *
   * The handler turns events into the batch of their effects. It may see an event many times, and only what it puts
   * in the batch happens exactly once. If it throws or its batch is aborted, each half of the events is tried by
   * itself, until the event at fault is found. That event holds up only its own partition. It is retried until it
   * succeeds, or the handler throws `DeadLetter`. The handler can judge that by the record's `attempt` and `lastError`.
   *
   * An error that every event would meet, such as a missing table or right, is thrown.
   */
  async process(
    { signal = new AbortController().signal, ...options }: ProcessOptions,
    handler: Handler,
  ): Promise<void> {
    const policy = policyWithDefaults(options);
    if (typeof handler !== "function") throw new TypeError("a processor's handler must be a function");
    if (!policy.deadLetters || policy.deadLetters === options.stream)
      throw new TypeError("a processor needs another stream as its deadLetters");
    const keepDeadLetters = () => this.#keepDeadLetters(policy.deadLetters);
    while (!signal.aborted) {
      try {
        await keepDeadLetters();
        await using consumer = await this.join({ ...options, autoCommitMs: undefined });
        await new Processor(this.#requests, consumer, policy, handler, signal, keepDeadLetters).run();
      } catch (error) {
        if (!isOutage(error)) throw error;
        this.#router.config.onWarning(`a processor could not yet join group ${options.group}`, error);
        await sleep(JOIN_RETRY_DELAY);
      }
    }
  }

  /** Makes a stream that has the default retention keep its events for ever. */
  async #keepDeadLetters(name: string): Promise<void> {
    const expires = (it: pb.StreamInfo) => it.retention?.ageMs === toMillis(WEEK_MS);
    const { info } = await this.#requests.stream(name);
    if (!expires(info)) return;
    const retention = { ...info.retention, ageMs: toMillis(FOR_EVER_MS) };
    await this.#alter({ alterStream: { name, retention, ifRevision: info.revision } }).catch(async (error) => {
      if (isOutage(error)) throw error;
      // Another member may have been first, which no cached map is sure to show.
      if (!expires((await this.#requests.latestMap()).stream(name))) return;
      const remedy = `run \`kore stream alter ${name} --retention forever\`, which this client could not do`;
      throw new NotAttemptedError("malformed", `dead letters would expire after 7 days: ${remedy}: ${error}`);
    });
  }

  /** A group's committed offset in each partition of the stream that has one. */
  committedOffsets(group: string, stream: string): Promise<Map<number, bigint>> {
    return this.#requests.committedOffsets(group, stream);
  }

  /** An `ordered` table keeps its keys in order, so that a scan of any range is quick. */
  createTable(name: string, { ifAbsent, ordered }: { ifAbsent?: boolean; ordered?: boolean } = {}): Promise<void> {
    return this.#alter(ordered ? { createOrderedTable: { table: name } } : { createTable: name }, ifAbsent);
  }

  /** Also creates a stream that gets an event for each write and expiry. See `parseChange`. */
  async createTableWithChanges(table: string, stream: string, { retentionMs = WEEK_MS } = {}): Promise<void> {
    await this.#alter({ createTableWithChanges: { table, stream, retention: { ageMs: toMillis(retentionMs) } } });
  }

  async createStream(name: string, options: StreamOptions = {}): Promise<void> {
    const { partitions, retentionMs = WEEK_MS, retentionBytes, ifAbsent } = options;
    const retention = { ageMs: toMillis(retentionMs), bytes: ifGiven(retentionBytes, toUnsigned) };
    await this.#alter({ createStream: { name, partitions, retention } }, ifAbsent);
  }

  /** Defines a secondary index on the fields at these JSON Pointers. Look-ups wait until it is built. */
  createIndex(
    table: string,
    name: string,
    { on, where = [], ifAbsent }: { on: readonly string[]; where?: readonly Predicate[]; ifAbsent?: boolean },
  ): Promise<void> {
    const index = { name, fields: [...on], filter: predicateMessages(where) };
    return this.#alter({ createIndex: { table, index } }, ifAbsent);
  }

  dropIndex(table: string, name: string): Promise<void> {
    return this.#alter({ dropIndex: { table, name } });
  }

  dropTable(name: string): Promise<void> {
    return this.#alter({ dropTable: name });
  }

  dropStream(name: string): Promise<void> {
    return this.#alter({ dropStream: name });
  }

  /** How many partitions the stream has. It needs the control group. */
  async partitions(stream: string): Promise<number> {
    return (await this.#requests.latestMap()).stream(stream).partitions;
  }

  async #alter(change: pb.DeepPartial<pb.AlterClusterRequest>, ifAbsent = false): Promise<void> {
    try {
      const version = await this.#requests.alterCluster(change);
      // The change has been made. A later call that finds the map stale refreshes it again.
      await this.#router
        .refreshUntil(() => this.#router.map.version >= version, monotonic() + SILENCE_TIMEOUT)
        .catch(() => {});
    } catch (error) {
      if (!(ifAbsent && hasReason(error, "already_exists"))) throw error;
    }
  }
}
