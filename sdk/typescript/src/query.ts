/** What the nodes can ask of the fields of JSON values. */

import type * as pb from "./messages.js";

/** Compares the field at a JSON Pointer with a literal, as in `["/amount", ">=", 100]`. */
export type Predicate = readonly [
  path: string,
  comparison: "=" | "!=" | "<" | "<=" | ">" | ">=",
  value: string | number | bigint | boolean | null,
];

/** The exact sum of one field. */
export interface Sum {
  /** Decimal text. It may have a fraction, or be beyond what a number holds. */
  total: string;
  /** The matching rows that have no number there. */
  leftOut: number;
}

export interface Totals {
  /** How many rows match. */
  rows: number;
  /** The rows that could not be judged: the value is not JSON, or a field of `where` is missing or cannot be compared. */
  leftOut: number;
  /** In the order of the paths that were given. */
  sums: Sum[];
}

export function predicateMessages(where: readonly Predicate[]): pb.Predicate[] {
  // JSON.stringify would turn NaN into null. As text, the node refuses it.
  const literal = (value: Predicate[2]) => (typeof value === "string" ? JSON.stringify(value) : String(value));
  return where.map(([path, comparison, value]) => ({ path, comparison, value: literal(value) }));
}

export function totalsOf({ rows, leftOut, sums }: pb.Totals): Totals {
  const sumOf = ({ total, leftOut }: pb.Sum) => ({ total, leftOut: Number(leftOut) });
  return { rows: Number(rows), leftOut: Number(leftOut), sums: sums.map(sumOf) };
}
