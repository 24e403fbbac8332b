# Consumer groups, as rows

**Decision.** A group is rows, which its coordinator writes by ordinary batches. Only a partition's owner
can commit its offset.

## The problem

Tollgate has 300 groups. Their members and positions must outlast any node, Kafka's clients and
ours must share them, and a position must be able to commit inside a batch, but not from a member
that has been replaced. None of that may cost a batch that has no position.

Kafka hashes a group to a partition of an internal topic, whose leader replays it into memory and
coordinates. Redpanda does the same, and unloads or reloads when the term changes. We kept that
shape. But Kore's partitions have tables, locks and checkpoints already, so a group is rows and not
a log to replay, and the coordinator writes them with ordinary batches (43eae4b).

## Where positions live

Either all with their group, or each with the events that it counts. The second sounds right, as an
exactly-once batch often touches that partition anyway. But a periodic save then has a share for
every partition that moved. We built the first, and measured the second by its cost alone: one
batch of plain puts, on keys that hash apart, with no fence. That flatters it, as 512 keys fall on
only about 325 partitions.

`cargo run --release -p kore-bench --example groups -- target/release/kore`: three nodes, 512
partitions, 32 quiet cores, 300 groups that each save once a second, for four seconds. Cores are all
three nodes' together. Three runs, the last two at about 4275b76 and the first a little before.

| | cores | p50 ms | p99 ms |
|---|---|---|---|
| no groups | 0.45, 0.36 (two runs) | | |
| heartbeats alone | 0.51, 0.60, 0.52 | | |
| 17 positions each, together | 0.69, 0.77, 0.66 | 2.0, 2.2, 2.0 | 3.0, 3.2, 2.9 |
| 17 each, apart (one run) | 2.65 | 3.1 | 4.9 |
| 512 each, together | 0.95, 1.17, 1.00 | 2.6, 2.6, 2.7 | 3.8, 4.2, **114** |
| 512 each, apart (one run) | 5.03 | 5.1 | 8.3 |

Latency runs from when a save was due, so about 1 ms of it is the timer's. We did not find out what
the 114 ms was. The cluster was otherwise idle, so most of the cost is waking up.

What "together" gives up: all of one group's batches pass through one log. It has not been the
limit. The ledger's loop on a backlog of two million tiny events, 500 to a batch and few accounts in each:

| members | batches a second | not committed |
|---|---|---|
| 1 | 704, 639, 579 | 0 |
| 8 | 4,197, 3,885, 1,957 | 0 |
| 64 | 16,326, 17,161, 17,123 (the backlog lasts only a quarter of a second) | 0 |

A newcomer to a group of up to 16 had its partitions in 7 to 11 ms, and in 13 at worst.

## What fences

These were settled by argument, and not built.

1. **The group's generation**, as Kafka has it. Every rebalance would then reject the batches of
   members that it does not touch.
2. **An epoch for each member.** A member that gives up one partition would have its batches for the
   others rejected.
3. **A claim for each partition.** Chosen. It costs a second row and a second lock for each position.

The first plan was to make the fence a plain condition and the position a plain put. But a caller
would then get "condition 7 failed" for a condition that it never wrote, and receipts with writes
that it never made, and the request ID would keep all that. So they are two small kinds of part
(d238244). The commit protocol knows nothing of them.

**A fence is not enough for exactly-once,** though the plan had it so. A member whose batch ends "unknown"
reads its position and does the work again, and then the first batch commits: same member, same
generation. So a position in a batch also says where it moves from. With that check taken out, the
simulator has an event take effect twice within 25 seeds.

The client keeps a position unsaved even when it loses the partition, and until the next poll when a
commit fails. Otherwise the natural retry, `commit` again with the same batch, would carry the
effects without the position.

## Two coordinators

A version on each group's row would do for writes. It would not do for reads: a deposed coordinator
that knows of no such group would answer "no position", and a Kafka consumer then starts at the end.
So each partition has one seal, and even a read of nothing is a batch that checks it.

Time is counted in ticks, so a frozen coordinator evicts nobody when it wakes.

## What a reader found

- A read of positions went by the coordinator's unsaved state, so a deletion that never committed
  could make it find none. Mended in e5d2328.
- Kafka's console consumer makes a group for each run, and rows for groups are finite. Groups with
  no members and no positions now go (e5d2328).

The simulator found nothing in 6,000 seeds, of which 40% have groups. It catches the five mutants in
`xtask/mutants/groups.toml` that are left to it, and scripts catch the other two.

## What is left

- A rebalance waits for any undecided batch that holds a claim that must move. If that batch's home
  has no majority, the whole group's rebalance waits, and its Kafka commits and heartbeats behind it.
- When a coordinator cannot tell whether its batch committed, it starts over for all the groups of
  that partition. They lose nothing, but their sessions begin afresh.
- A reset has no request ID. A copy that was delayed until the group had run and emptied again
  would be applied again. That has [since been fixed](bugs/bug-107-late-reset.md).
- Positions never expire, as Kafka's do after a week.
- A group's partition is down when it has no majority. Its members go on reading what they hold, and
  can save nothing.
