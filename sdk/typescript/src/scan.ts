/** Reads a table, one partition and one page at a time. */

import { checkRange } from "./config.js";
import { expected } from "./errors.js";
import * as pb from "./messages.js";
import type { Requests } from "./requests.js";
import { copyBytes, copyOptionalBytes, type Data } from "./values.js";

export interface ScanOptions {
  prefix?: Data;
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

export async function* scanPages(
  requests: Requests,
  table: string,
  detail: pb.Scan_Detail,
  options: ScanOptions,
): AsyncGenerator<pb.ScanPage> {
  const { prefix = "", live, leaseMs = 0 } = options;
  checkRange(0, { leaseMs });
  const [routingKey, { map }] = [copyOptionalBytes(options.routingKey), requests.router];
  const scan = pb.Scan.create({
    table,
    detail,
    prefix: copyBytes(prefix),
    routingKey,
    ...(!live && { newSnapshot: {}, leaseMs: Math.ceil(leaseMs) }),
  });
  scan.partition = routingKey ? map.groupOfName(routingKey) : 0;
  const last = routingKey ? scan.partition : map.partitions - 1;
  while (scan.partition <= last) {
    const page = expected((await requests.call({ scan }, () => scan.partition)).scan);
    scan.cursor = page.done ? Buffer.alloc(0) : page.cursor;
    if (page.done) scan.partition++;
    if (scan.newSnapshot && scan.partition <= last)
      [scan.newSnapshot, scan.snapshot] = [undefined, expected(page.snapshot)];
    yield page;
  }
}
