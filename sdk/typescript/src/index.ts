/// <reference types="node" preserve="true" />

/** The client for Kore: event streams and key-value tables, changed in one commit. */

export { type AddOptions, type AppendOptions, Batch } from "./batch.js";
export { Client, type ProcessOptions, type StreamOptions } from "./client.js";
export type { Config, GroupConfig, RetryPolicy } from "./config.js";
export type { Consumer } from "./consumer.js";
export {
  AbortedError,
  DamagedPageError,
  KoreError,
  NotAttemptedError,
  type Reason,
  UnknownOutcomeError,
} from "./errors.js";
export { DeadLetter, type HandledRecord, type Handler } from "./processor.js";
export type { Predicate, Sum, Totals } from "./query.js";
export type { CommitOptions } from "./requests.js";
export type { FilterOptions, Page, RowOptions, ScanOptions } from "./scan.js";
export type { PollOptions, Tail } from "./tail.js";
export {
  type Change,
  ChosenId,
  type ChosenIdOptions,
  type Data,
  type Entry,
  type EventOffset,
  GeneratedId,
  type Integer,
  Key,
  parseChange,
  type Receipt,
  type RequestId,
  type Row,
  type Start,
  type StreamRecord,
  type TableSize,
  type WriteResult,
} from "./values.js";
