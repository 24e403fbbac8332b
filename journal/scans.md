# Scans

**The decision.** A scan reads one partition at a time, in key order, from an ordered index that the leader
builds when it is first asked and frees ten seconds after the last page. The cursor is the last key.

## The problem

An independent review tried Kore as a new user would, and could not list a table. A table is a hash index
over slabs of rows ([memory-layout](memory-layout.md)), so it has no order. The hash is seeded differently on
each replica, and rows move between slots when they grow or when a slab is compacted. A scan had to return
every key that stays for its whole length, across failovers, at no cost to a table that nobody scans.

## The options

These were argued, and only the last was built.

| option | |
|---|---|
| A B-tree in place of the hash index, as etcd has | Every get and put of the main job would pay for it, in time and in memory. |
| A cursor over hash buckets, as Redis's `SCAN` has | It needs one hash on every replica, and the random seed is what resists crafted keys. It also returns keys twice, and cannot seek to a prefix. |
| A cursor over slots | A row that moves behind the cursor is missed, and the cursor means nothing to the next leader. |
| No index: each page passes over all rows for the smallest keys after the cursor | It takes no memory, but an export is quadratic, and one pass over a large partition stalls the shard. |
| **An index that exists only while it is used** | A table without one pays a test of a null pointer for each write. |

The index covers only the prefix that was asked for, so a narrow scan of a large table takes little memory.
A second scan widens it to the two prefixes' common start. It never narrows, or two scans could keep undoing
each other's work.

## Not stalling a shard

Each request does at most 2,048 steps of building or reading, and answers with what it has. While the index
is being built, that is an empty page that is not the last, as with DynamoDB's filtered scans. So the node needs
no background task, and an abandoned scan stops costing at once. All of a shard's scans share one budget, and
an index is freed in steps too.

## No snapshot at first

Kore kept one version of each row, so each row was as fresh as a get's, and the scan as a whole was not one instant.
That tore batches. Such a scan is now the *live* one, and the default reads a [snapshot](table-snapshots.md).

## Figures

They are from one run on one machine, whose 32 cores had a load of about 70, so they are rough. It had three nodes
with two shards each, 16 partitions, and 2 million rows with values of 100 bytes.

| | |
|---|---|
| import | 13 s |
| export | 15 s |
| counting the table | 0.05 s |
| counting a prefix that 2,231 rows have, with no index built | 2.5 s |
| iterations of the event loops during the export | 99% took under 5 ms, and the longest under 20 ms |
