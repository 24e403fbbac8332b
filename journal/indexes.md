# Secondary indexes

**Each replica derives an index from its own rows, so no commit, log or checkpoint knows of it. A page is read from all Raft groups, and read again unless no group's part has changed since before it was asked for.**

## The problem

A payments service kept four index tables by hand, in every writer, to find an order by its card reference, a merchant's last 50, and those stuck in "pending".

## Where the entries live

| option | a write | a look-up |
|---|---|---|
| a global index, whose entries are rows of another table | A blind put must first read the old value, and gains participants. An expiry is no batch, so it could not remove its entry. | one group |
| **a local index, derived on each replica** | Each replica parses the old and the new value. | every group |

The first was only argued. It stays in the manual as an index table by hand. Only a definition is stored, in the catalog, so backups and standbys carry it with no code of their own.

The build visits slots from the highest down, and the index holds exactly the rows in the visited ones. So the rows that it leaves out are counted exactly, even while compaction moves rows.
Snapshots, the order of keys and indexes all hear of a write behind one flag, so a table with none of them tests no more than before. `cargo xtask cost` gave 54,900 instructions before this change, and 54,760 a few commits after it.

## How a page is of one instant

| option | verdict |
|---|---|
| one round | It misses no acknowledged row, but tears batches. It is offered as a live look-up. |
| a cut for each page | It is five rounds, an entry in every log and a pause of writers, and under load it waits up to 2 s for its turn. It is the last resort. |
| two rounds whose rows are compared | It misses a row that came and went. |
| **stamps** | One round as a rule, and no pause. |

Each entry has the number of its row's last change, and a removed entry stays for a second or two as a tombstone, or five to ten while the table has a snapshot. A group reports the highest number in what it examined, and how many changes it has had.
The merging node compares the first with a count that it had learned *before the attempt began*. If none is higher, every part is what its group held at that beginning, since a part also waits for the earlier intents that write into or out of its range.
The node keeps the counts between look-ups, so the first attempt usually passes. A count is that of one build on one replica, so after a failover the first attempt fails.

The first design had a ring of recent writes beside the index, and read a snapshot through all of the table's old rows. Tombstones do both jobs. A snapshot's page then costs what its range holds, and not what has changed in the table during somebody's export.

Several pages are several instants. One snapshot for all would need a cut before the first page, which most callers never leave.

## Figures

Three nodes and one client shared six cores of a machine whose other cores were overloaded, in a build without LTO. Data was in memory, with 500,000 orders of 190 bytes and 1,000 merchants.
PostgreSQL 15 had the same two indexes on plain columns, and prepared statements over TCP. Each figure is the range of the means of three runs of 2 s, one call at a time.

| | PostgreSQL | 18 Raft groups | 48 Raft groups |
|---|---|---|---|
| a get by key | | 0.06 to 0.07 ms | 0.06 to 0.07 ms |
| an order by its card | 0.035 to 0.040 ms | 0.74 to 1.06 ms | 0.82 to 0.96 ms |
| a merchant's last 50 | 0.084 to 0.088 ms | 0.97 to 1.68 ms | 1.45 to 1.61 ms |

**The goal was twice PostgreSQL's time, and it is missed by far: it takes 12 to 30 times as long.** One get is already close to that goal, and a look-up is a request and a ReadIndex for each group.
One request for each node would save most of the messages. That was not built.

- With 120 groups, as 40 nodes have, these three nodes took 1.4 to 1.8 ms and 2.4 to 3.6 ms. Neither 40 nodes nor 5 million orders were measured.
- While the merchant got 100, 500 and 2,000 orders a second, its last 50 took 1.3, 1.9 and 4.5 ms, with a p99 of 5, 9 and 23 ms. Commits took under a millisecond there. Slower ones hold intents for longer, so a range is hot at a lower rate.
- An index took 88 to 94 bytes a row by its own estimate, and 3.5 to 4.5 s to build.
- With two indexes, batches of one put and one event kept 0.57, 0.87 and 0.39 of their rate in three alternating pairs. The rate without varied from 52,000 to 102,000 a second, so this says only that the goal of 0.7 is not shown.

## A second reading

- **Between distant nodes, a hot range could never be read.** Its snapshot's tombstones were freed before the cut had reached its reader. With round trips of 300 ms and six writers, every look-up failed, even with 40 s. They now stay five times as long while the table has a snapshot, and the page takes 24 s. At 150 ms it took 7 s before the change. Fewer than eight tries might shorten both, and that was not tried.
- **A build after a restart waits above 82% of memory,** like any other, though writes go on to 85%. So an index that grew into that band does not come back until there is room. This was found by reading, and stays: its look-ups are refused, and say why.
- The fault suite now checks each page against the batches of one writer, while the index is dropped and built again.
- Real nodes agreed with a model through deletes, expiries, counters, keys of 4 KB, fields of about 512 bytes, deeply nested values and rebuilds. No edited cursor harmed a node. All ten mutants were caught.
- 559 of 560 fresh seeds passed. At `1db1a313`, seed 8703028 with `--backups --indexed` fails the check of clocks: a node's date is 294 ms ahead, a minute after most machines were paused. [Bug 3003](bugs/bug-3003-tied-votes-split-the-time.md) has the cause.
