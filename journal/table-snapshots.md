# Table snapshots

**A scan, a count and an export read one snapshot. Leaders pause for one round trip to fix the instant, every replica
then keeps the old version of each row that changes, and a batch that was undecided at that instant belongs to the
snapshot if its home had committed it.**

## The problem

A [scan](scans.md) read each page as it then was. Under transfers among eight accounts, 24 of 50 exports had a wrong
total, and so did 36 of 100 single HTTP pages. The recipe that combined a scan with a change stream was exact only
within each partition, and none of five tries gave the right sum.

## The instant

| option | pauses writes | what it gives |
|---|---|---|
| Read a [backup's](backup.md) cut | yes, after every replica has written a checkpoint | one instant, as checkpoint bytes with undecided intents, and one cut at a time |
| Each leader starts to keep old rows, and a second round fixes its position | no | whole batches, but not one instant |
| Read at a timestamp | no | one instant, if the clocks keep a bound, which no other guarantee needs |
| **The backup's two rounds, with no checkpoint** | for one round trip | one instant |

Only the last was built. The first guess was the second, and no protocol of its kind can work. Let A and B be batches
on one partition each, with B sent after A was acknowledged. No message between nodes joins them. If A's partition
fixes its position first, both batches can fall between the two fixes, and the snapshot then has B without A. Something
must wait between the rounds, or a clock must order them. A ledger whose postings are numbered shows that as a gap.

So each leader pauses and reports where its log ends, and then logs a Take only if the log still ends there. The
backup's journal proves that such a cut has every cause of each effect. The pause is no part of the proof, so a leader
ends it on a timer.

## Undecided batches

At the cut a participant may hold an intent whose batch has committed. Home keeps a batch's record until every
participant has applied it, and the cut is closed under causes. So such an intent had committed exactly if its home's
state at the cut has a record that names it. Each leader answers the Take with its undecided intents and its records,
and a third round logs the verdicts where there are any. No message of the commit protocol has changed.

A snapshot then notes what those intents write when they are applied, so versions and expiries are the real ones. Adds
that share a lock are applied in any order, so for an add it takes the delta. If the row never held the resulting sum,
the sum gets a version that no condition can match.

## Old rows

| option | |
|---|---|
| Copy the table | It stalls the shard, and doubles the memory at once. |
| A map of changed rows for each snapshot | A write costs as much again for each open snapshot, and a dashboard can open hundreds. |
| **One map for each table, with each key's old rows in order** | A write looks up its key once. With no snapshot it tests a null pointer. |

Every replica keeps the snapshot, because the Take is in the log. So an export outlives a failover, as it did before.
No checkpoint has it, so a replica that has restarted since answers that it has expired. A page merges the old rows'
keys with the ordered index, so a table that keeps its order for good would need nothing more.

## No reader hurts the writers

- The leader of partition 0 takes all cuts. Each serves every reader that was waiting, for up to 64 tables.
- Each leader enforces the rate itself. After a pause that held a batch up, it refuses another for 50 times as long, up
  to 2 s, and for at least 4 times as long.
- A reader first asks every partition for a count. So a partition that is down fails the reader, and pauses nobody.
  That also waits until expired rows are deleted, so no snapshot has a row that had expired when its scan began.
- A snapshot has a lease. The node that serves a page renews it on all partitions once half has passed, so a client
  sends nothing but pages, and a short scan logs no renewal. A longer one has since come to [renew early too](bugs/bug-9708-scan-is-evicted-before-abandoned-ones.md). Counting readers was rejected: one that dies never leaves.
- A replica drops snapshots once their old rows take more memory than one snapshot would if every row were replaced, or
  at once near the node's limit. The first bound was the table's own size. But a small row takes three times as much as
  an old row, so a program that rewrote each row as it scanned would have lost its snapshot partway.

## One partition

A scan with a routing key takes no cut. Its first page waits for a moment at which no intent has voted to write its
keys, and the state then is the snapshot. Waiting only for the earlier intents, as a get does, is not enough. A later
intent may have been acknowledged and not yet resolved, while a still later batch at home is already applied. Including
all the intents that go on to commit fails too, since another partition can order a batch before one that voted here
earlier. If writers leave no such moment, the leader holds back the Prepares for those keys, under the same rule of
rest. This snapshot is not logged, so that listing a merchant's rows writes nothing, and it ends with its leader.

## What testing found

- The simulator's check at first passed 300 seeds, and then caught none of eight planted faults. Its transfers had no
  request IDs, so all were refused and every scan was of an empty table. It now requires that some committed, and it
  catches each of the eight within 15 seeds. Among them are a Take with no check of the log's end, and a snapshot of one
  partition that waits only for earlier intents. Both tear no batch, and fail only the test of one instant.
- A count sometimes expired a few seconds after a restart, with no fault. A replica on probation skipped the Take, as
  it does a backup's Cut, and was then handed the leadership. It now keeps it.
- In two runs of the fault suite, of 10 and 12 scenarios, 502 scans were exact, 22 ended in an error, and none was wrong.
- Abandoned snapshots stood in the way of new ones. A partition refused to take its own once it held 2,048 of any kind,
  so 2,048 first pages of a merchant's rows, in 2.5 s, made every such scan `busy` until their leases ended. A poller of
  an empty table did the same to all partitions, and then displaced another table's snapshot that was being read. Now
  none is refused. Over a bound, each table and kind keeps an equal number, and those in use come first.
- A cursor with a garbled position skipped rows with no error. A snapshot's cursor now has a checksum.
- On three processes under transfers, with escrow, TTLs, 6 kills, 14 freezes and 11 backups, all 1,233 scans that ended
  were exact and had every earlier write. With 40 readers that asked for the longest lease, a node with a limit of
  256 MiB grew from 75 MB to 170 MB and stayed there, and no write failed.

A scan still expires if a replica that restarted after the cut becomes leader. That leader could fetch the page from a
replica that has the snapshot. It is not built.

The cost to the main job's p99 was tried only on a machine that missed the limit with no export. There it did worse with
exports, at 538 ms against 117, but the machine's load doubled between the two runs. An export of 2 million rows of 667
bytes took 32 s.
