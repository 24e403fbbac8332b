# Filters, sums and fast exports

**A query is part of a scan, and runs on the shards. A sum reads a snapshot in the order of its slots, with no index.
An export reads 16 partitions ahead, and a shard that logs nothing gives scans all its time. The more it logs, the less they get.**

## The problem

At 500,000 orders, an export took 14 times as long as PostgreSQL's, and a sum 250 times, since every row went to the client.
A scan read one page at a time. An idle shard served one slice and then slept until its next tick, 10 ms later.
The command made a write for each row.

## The options

Only those in bold were built.

| question | options |
|---|---|
| How is a sum read? | Through the scan's index, which must first sort every key, as **live and routed sums** still do. By a pass that the table must remember and clean up. **By slot, with the key that each changed slot had at the mark.** That adds about 96 bytes to each old row, and a cursor that is valid at one replica, so a group starts again after a failover. |
| Why not export by slot too? | Rows that have been printed cannot be taken back, so a failover would end the export. |
| Who adds the groups up? | Each library, with decimals in five languages. **One node, with its progress in the cursor,** so a table of any size fits any timeout. |
| Numbers | Floats, whose sum depends on the order. **Their digits as written:** a prefix-free encoding to compare, and 24 digits on each side of the point to add. |
| The parser | A SIMD parser, with more dependencies. **`serde_json`, with a visitor that builds no tree.** It was about half of a sum's 500 ns a row. |
| A node from before queries | It ignores unknown fields, and would return every row. **A query has values of `detail` of its own,** which it refuses. |

## Figures

Three nodes, 512 partitions, a tmpfs, and a 32-core VM. Orders are 130 bytes of JSON. PostgreSQL 15 has typed columns, and no standby.
Old and new took turns, three times each, and every count and sum was checked. Times are in ms, through each command.

| | before | after | PostgreSQL | with `jsonb` |
|---|--:|--:|--:|--:|
| sum of 500,000 | | 51; 51; 51 | 46; 51; 48 | 104; 122; 111 |
| export of 500,000 | 3,609; 3,486; 3,674 | 576; 547; 549 | 321; 317; 309 | 748; 684; 740 |
| the same over HTTP, keys already sorted | 2,553; 3,113; 3,000 | 1,923; 2,009; 2,111 | | |
| `stream fetch` of 500,000 | 2,996; 2,929; 3,040 | 756; 737; 740 | | |
| sum of 5 million | | 278; 256; 281 | | |
| export of 5 million | | 5,352; 5,025; 5,409 | | |

The old export of 5 million did not end within its run's limit, which took PostgreSQL's turn with it.
In one run on six cores of another, busy machine, PostgreSQL took 264 ms for that sum and 4,030 for that export.

HTTP gains little, because its caller asks for one page after another. The changes were not timed one by one, but for
`stream fetch` on six cores: 4,205 ms before, 1,326 with one write for each page, and 788 with reading ahead.

Beside 55,000 order updates a second on the same table, with sums or exports back to back, in runs of 6 s:

| p99 of updates, ms | |
|---|--:|
| alone | 18; 17; 18 |
| beside sums | 86; 23; 21 |
| beside exports | 172; 75; 62 |
| beside the old export, one run | 40 |

The host took 43 s of CPU from the first of those rounds, and 15 from each of the others. **Neither meets the target of 20 ms.**

## Giving way to commits

After those figures, exports and sums got a budget of their own. A step's price rises by one for each 512 bytes that the shard logs in a
millisecond, up to ten. A page gives way for at most a quarter of its time, or 1 s. Meanwhile it no longer counts as a read that waits,
which made the leader propose each command at once. Slices bounded by time would need a clock in the core, and reading fewer partitions
would rest on each client.

On six cores beside 8,000 updates a second, an export of 500,000 rows took about 11 s where it had taken under 2, and a sum 3 s against 0.35.
**The gain in p99 is not established.** Other work filled those cores, and the p99 with no scan at all ran from 14 ms to timeouts.
Beside exports it was 25, 123 and timeouts with the budget, and 18, 59 and twice timeouts without. Those runs lack the change to waiting reads.
With it, at 4,000 a second, exports took the p99 from 71 to 27 ms and from 13 to 11, and left the median alone. One run of the earlier
build between those went from 17 to 81, and its median from 4 to 30. The runs at 55,000 were not repeated.

## What a second reader found

- **A slow reader lost its snapshot.** Near its end, an export took up to 15 pages that it had read ahead, and asked the nodes nothing.
  With a lease of 10 s and a page every 2 to 3 s, it failed after 229 of 360 rows. It now renews the lease at most once a second.
- **A sum could start again without end,** if its leader lacked the snapshot and two followers took turns to answer first.
  A page that starts again is now the last resort. This was found by reading, and was not reproduced on real processes.
- No sum was wrong: in 13 fault scenarios, in 100 fresh seeds, beside overwrites, deletes and expiry, or over 23 odd values.
  Go, Java, Python and TypeScript agreed on routed, live, bounded and ordered totals. Edited cursors and rights were only read.

## Wrong guesses

- **A shard with few inputs is idle.** A slowed shard batches more, and so has fewer. At 8,000 updates a second on six cores, sums
  raised the median from 1.4 to 26 ms. Judged by its log too, it went from 2.4 to 5.8.
- **The old budget protects commits.** It had, only because an export used one shard at a time. After the figures above, sorting a key
  was made to cost four steps and a row two. On six noisy cores at 8,000 updates a second, exports then added 12, 2 and 7 ms to the median,
  against 9, 18 and 14, and took 1.5 times as long. The p99 showed no clear gain, and a fourth run, on an overloaded machine, added 29.
- **An empty prefix is free.** `memcmp` was a quarter of a sum's profile, probably from an empty slice's dangling pointer. Its removal was not timed alone.

The script is `lab/queries.py`, in the commit "lab: time exports and sums beside PostgreSQL and the main job".

## Through the other libraries

They only pass a query on, and fetch one page at a time. These are medians of three, in ms, for 500,000 rows of about 220 bytes,
with `kore dev` and the client on six cores of a busy machine. In that sitting `kore table export` took 390 ms.

| | Go | Java | TypeScript | Python |
|---|--:|--:|--:|--:|
| scan of every row | 970 | 940 | 1,450 | 3,100 |
| sum | 106 | 105 | 97 | 115 |
| last 50, by an index | 1.0 | 1.1 | 1.0 | 1.6 |

We did not give them the Rust client's read-ahead. They create and drop indexes, but do not list them.
