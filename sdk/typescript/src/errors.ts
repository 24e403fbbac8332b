/** The three ways in which a batch can fail to commit, and their reasons. */

import type { Key, RequestId } from "./values.js";

/** Why a call failed. `outcome.proto` and `group.proto` explain those that a node gives. */
export type Reason =
  // Aborted.
  | "condition_failed"
  | "out_of_bounds"
  | "overflow"
  | "not_a_counter"
  | "reads_too_large"
  | "dropped"
  | "fenced"
  | "offset_moved"
  | "cancelled"
  // Not attempted, and worth a retry.
  | "not_leader"
  | "busy"
  | "contended"
  | "unavailable"
  | "disk_full"
  | "near_limit"
  // Not attempted, and not worth a retry.
  | "too_large"
  | "unknown_table"
  | "unknown_stream"
  | "unknown_partition"
  | "already_exists"
  | "id_reused"
  | "id_from_future"
  | "offset_dropped"
  | "snapshot_expired"
  | "malformed"
  | "unauthenticated"
  | "permission_denied"
  | "invalid_name"
  | "unknown_group"
  | "unknown_member"
  | "incompatible"
  | "invalid_timeout"
  | "instance_replaced"
  | "stream_replaced"
  | "closed"
  // Unknown.
  | UnknownReason
  | "no_outcome"
  // Of no batch.
  | "damaged"
  | "other";

/** Why one copy of a request has no final response. */
export type UnknownReason = "timed_out" | "interrupted" | "too_old";

/** The base of this library's errors. */
export abstract class KoreError extends Error {
  constructor(
    summary: string,
    readonly reason: Reason,
    readonly detail: string,
  ) {
    super(`${summary}: ${reason}${detail && `: ${detail}`}`);
    this.name = new.target.name;
  }
}

/** Nothing was written, and nothing ever will be under this request ID. */
export class AbortedError extends KoreError {
  /** The condition, write or offset at fault, counted from 0. */
  index?: number;
  /** The key of that condition or write. `inspect` and `cancel` do not know it. */
  key?: Key;
  /** The version that a condition found, unless its key was absent. */
  foundVersion?: bigint;
  /** The value that `expectAbsent` found, unless it is over 64 KiB. */
  foundValue?: Buffer;
  /** The stream partition's next offset, or the group's committed one. */
  foundOffset?: bigint;
  /** The counter before the add. In escrow, the closest to the bound that undecided adds could take it. */
  current?: bigint;
  replayed = false;

  constructor(reason: Reason, detail = "") {
    super("aborted", reason, detail);
  }
}

/** This call changed nothing. That says nothing of an earlier call with the same request ID. */
export class NotAttemptedError extends KoreError {
  constructor(
    reason: Reason,
    detail = "",
    readonly retryable = false,
    readonly retryAfterMs = 0,
  ) {
    super("not attempted", reason, detail);
  }
}

/** The batch may have committed, or may still. Send it again with `id`, or `inspect` or `cancel` that. */
export class UnknownOutcomeError extends KoreError {
  constructor(
    reason: Reason,
    detail = "",
    readonly id?: RequestId,
  ) {
    super(`the outcome ${id ? `of request ${id} ` : ""}is unknown`, reason, detail);
  }
}

/** A page of events failed its checks. Reading on would skip events. */
export class DamagedPageError extends KoreError {
  constructor(detail: string) {
    super("failed", "damaged", detail);
  }
}

/** Whether a request that is safe to repeat may succeed later. */
export function isOutage(error: unknown): boolean {
  return error instanceof UnknownOutcomeError || (error instanceof NotAttemptedError && error.retryable);
}

export function hasReason(error: unknown, ...reasons: Reason[]): boolean {
  return error instanceof KoreError && reasons.includes(error.reason);
}

export function unavailable(detail: string): NotAttemptedError {
  return new NotAttemptedError("unavailable", detail, true);
}

export function closed(what: string): NotAttemptedError {
  return new NotAttemptedError("closed", `the ${what} is closed`);
}

export function unauthenticated(): NotAttemptedError {
  return new NotAttemptedError("unauthenticated", "the token is missing, wrong or revoked");
}

/** Returns the part of a response that its request calls for. */
export function expected<T>(part: T | undefined, id?: RequestId): T {
  if (part === undefined) throw new UnknownOutcomeError("interrupted", "the response is of an unexpected kind", id);
  return part;
}
