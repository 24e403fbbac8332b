/** Reads a table, one page at a time. */

import { rowOf } from "./codec.js";
import { checkRange } from "./config.js";
import { expected } from "./errors.js";
import * as pb from "./messages.js";
import { type Predicate, predicateMessages } from "./query.js";
import type { Requests } from "./requests.js";
import { copyBytes, copyOptionalBytes, type Data, type Entry, Key } from "./values.js";

export interface ScanOptions {
  prefix?: Data;
  /** Only the keys from this one on, whichever way the scan goes. */
  from?: Data;
  /** Only the keys below this one. */
  to?: Data;
  /** Begins with the highest key. */
  reverse?: boolean;
  /** Only the keys with this routing key, which are all on one partition. */
  routingKey?: Data;
  /** Reads each row as it then is. It may show one write of a batch and not another, but it never expires. */
  live?: boolean;
  /**
   * How long the snapshot lasts while no page of up to 1,000 rows is read: from 10 seconds to 10 minutes, and by
   * default one minute. If it is lost, the scan fails as `snapshot_expired`.
   */
  leaseMs?: number;
}

export interface FilterOptions extends ScanOptions {
  /** Only the rows whose JSON values meet all of these. The nodes test them. */
  where?: readonly Predicate[];
}

export interface RowOptions extends FilterOptions {
  /** Replaces each value by a JSON object with only the fields at these JSON Pointers. */
  select?: readonly string[];
  /** The secondary index that finds the rows of `where`. They are then in its order, and only each page is of one instant. */
  index?: string;
  keysOnly?: boolean;
}

/** Some rows, in key order or in that of an index. A page of an index may be short though it is not the last. */
export interface Page {
  entries: Entry[];
  /** Where the next page begins, or `undefined` after the last. It is safe in a URL. */
  cursor: string | undefined;
}

export function scanMessage(table: string, options: RowOptions): pb.Scan {
  const { prefix = "", from = "", reverse = false, live, leaseMs = 0 } = options;
  checkRange(0, { leaseMs });
  const { where = [], select = [], index = "", keysOnly } = options;
  const { DETAIL_ROWS, DETAIL_KEYS, DETAIL_QUERY_ROWS, DETAIL_QUERY_KEYS } = pb.Scan_Detail;
  return pb.Scan.create({
    table,
    detail: keysOnly ? DETAIL_KEYS : DETAIL_ROWS,
    span: pb.Scan_Span.SPAN_AUTOMATIC,
    prefix: copyBytes(prefix),
    fromKey: copyBytes(from),
    toKey: copyOptionalBytes(options.to),
    reverse,
    routingKey: copyOptionalBytes(options.routingKey),
    ...(!live && { newSnapshot: {}, leaseMs: Math.ceil(leaseMs) }),
    ...(where.length + select.length + index.length > 0 && {
      detail: keysOnly ? DETAIL_QUERY_KEYS : DETAIL_QUERY_ROWS,
      query: { filter: predicateMessages(where), select: [...select], index },
    }),
  });
}

export function entriesOf(table: string, page: pb.ScanPage): Entry[] {
  return page.rows.map(({ key, routingKey, row, valueBytes }) => {
    const entry: Entry = { key: new Key(table, key, routingKey), row: rowOf(expected(row)), valueBytes };
    if (page.expiriesInDoubt && entry.row.expiresMs) entry.expiryInDoubt = true;
    return entry;
  });
}

export async function* scanPages(requests: Requests, scan: pb.Scan): AsyncGenerator<pb.ScanPage> {
  const [{ routingKey }, { map }] = [scan, requests.router];
  scan.partition = routingKey ? map.groupOfName(routingKey) : 0;
  const last = routingKey ? scan.partition : map.partitions - 1;
  while (scan.partition <= last) {
    const page = expected((await requests.call({ scan }, () => scan.partition)).scan);
    scan.cursor = page.done ? Buffer.alloc(0) : page.cursor;
    scan.continuation = "";
    if (page.done) scan.partition = (page.merged ? last : scan.partition) + 1;
    if (scan.newSnapshot && scan.partition <= last && !scan.query?.index)
      [scan.newSnapshot, scan.snapshot] = [undefined, expected(page.snapshot)];
    yield page;
  }
}
