# Ordered tables

**An ordered table keeps, on every replica, the indexes that a scan would otherwise build. A node merges the Raft groups' pages into one order, so no library has to.**

## The problem

A merchant's last 50 orders took 1.8 s after ten idle seconds, because the leader had freed [its index](scans.md). Scans had no bounds and no reverse, so users inverted the times in their keys.

## The options

These were argued, and only the chosen ones were built.

| question | chosen | rejected |
|---|---|---|
| Where is the order kept? | In the index that scans already had. It is no part of the replicated state, so no format changes, and each replica rebuilds it in steps after a restart. | Partitions by key range. They would need splits and moves, and keys that begin with a time would all go to one. |
| What does it sort by? | There are two indexes: by partition and key, and by routing key and key. They share the key's bytes. | The first alone. A small merchant's scan would pass over all the rows of a large one on its partition. |
| What does `--reverse --limit 50` give with no routing key? | The table's last 50. | The last 50 of partition 0, which looks right and is wrong. |
| Who merges? | The node, from one page for each Raft group. | Each of five libraries, from one page for each of 512 partitions. |
| Who makes a cursor's text? | The node, for the libraries other than Rust's. | Four more encoders with checksums. |

A merge first asks each group for twice its share of the page, and asks again only where a group's last key is not yet past the page's end. If the caller's time runs short, as it can while
an index is built, the page ends at the last key that every group has reached. The simulator ends pages so at random.

**It asks for keys first, and then reads the rows from the groups that have them.** At first it asked for rows. With large values every group then sent a full page, and all but one page was thrown away.
The price is a second round trip, unless the values are empty or not wanted. The figures below for the whole table are from before that.

## What went wrong

| what | before | after |
|---|---|---|
| An HTTP scan reserved memory for 16 pages, which left none for its own merge. | 24 callers had 240 of 480 requests refused. | None is refused. 60 callers have a quarter refused. |
| A node makes room only for rows, and then built their indexes. It now stops near its memory limit. | Restarted with a limit of 400 MiB, it took 536. | 343 MiB |
| A drop freed the indexes at once. The table had 3 million rows, and these are single runs on a busy machine. | The slowest get took 111 ms. | 51 ms |

Random ranges and counts, by the CLI and HTTP, matched a model on 48 and 512 groups, and after a failover and a restart. On 48 they did so after a rejoin, and a restore into 7 groups.
The fault suite at first missed a merge that asks no group twice, because each bank's keys were spread evenly. It now merges the whole table too, half of which is on one partition.

## Figures

They are from a quiet 32-core AMD VM, with three nodes, 512 partitions and 10 million rows that have keys of 18 bytes and routing keys. One merchant has 300,000 of them.
Each time is that of `curl` for the last 50 rows, with a new connection. The first came after a minute of idleness. The requests were to one cluster, of `c58509fa`.

| scan | ms, three requests |
|---|--:|
| that merchant | 1.5, 1.3, 1.9 |
| the same, live | 1.0, 0.9, 1.0 |
| a merchant with about 100 rows | 1.2, 1.9, 1.4 |
| the whole table | 7.8, 13.1, 10.2 |
| the same, live | 6.6, 4.3, 5.9 |

| in one run each | plain | ordered |
|---|--:|--:|
| the import of those rows from CSV | 12.7 s | 16.9 s, and 16.0 in another sitting |
| a node's growth in resident memory, for a row | 108 B | 247 B |

So the order costs about 140 bytes for a key with a routing key.

`kore bench orders --local 3 --preload 100000 --rate 55000` ran three times for 4 s with `--ordered`, and three times without, in turn. It had 15 cores of a shared machine, and its data in memory.

| the main job | plain | ordered |
|---|--:|--:|
| p50, ms | 3.9, 3.1, 4.0 | 7.7, 6.1, 5.4 |
| p99, ms | 12.4, 7.6, 9.6 | 18.2, 13.7, 12.1 |
| the nodes' CPU for an update, µs | 170, 170, 170 | 157, 160, 164 |

The order shows as latency, and not as CPU, probably because slower rounds take larger batches. On a busy disk at 50,000 a second, p50 rose from 5 or 6 ms to about 10. The highest rate is not measured.

An export of 500,000 rows took 5.0 to 6.1 s from an ordered table, and 2.6 to 2.9 s from a plain one. Each page of 1,000 rows asks all 48 groups twice, for keys and then for rows.
To ask once, a scan would need a limit in bytes for each group. That is not built.
