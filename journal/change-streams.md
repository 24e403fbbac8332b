# Change streams

**The decision.** A table's change stream spans every partition, and the command that changes a row also
publishes the event, on the row's own partition. A table gets its stream when it is created, and the two share
an ID from a range of their own.

## The problem

An application could already append an event in the batch that writes a row. But it could forget to, and no
batch runs when a key expires. So an authorisation that lapses needed a sweeper, which needed a scan. The
stream had to equal the table at every log index, and to cost nothing for other tables.

## Where the event is written

These were argued, and only the last was built.

| option | |
|---|---|
| A separate task that follows the log, as CockroachDB's changefeeds and Debezium do | It delivers at least once, and needs its own checkpoints and failover. |
| The planner adds an event to the batch | An unbounded add has no sum until it is applied, and an expiry has no batch. An event away from home also costs [one more round](../docs/commit.md#events-away-from-home). |
| **The partition publishes as it applies** | No participant, lock or round trip is added. Every replica publishes the same events, as for any stream. |

The price is that a batch is acknowledged before its participants have published their changes. So the receipt
has no offsets for them, and a read of the end offset waits for the intents on the table. For the same reason a
batch cannot make a condition of a change stream's next offset.

## How a partition knows

Replicas hold the cluster map at different versions, so applying an entry must not consult it.

| option | |
|---|---|
| A command in each partition's log that turns the stream on | It would work for an existing table. But the stream would begin at a different instant on each partition, and folding it would give the table only after a backfill of the existing rows. It also adds to the checkpoint's format. |
| **The table's ID says so** | No state and no new format. A table without a stream pays one comparison for each write. |

So a stream cannot be added to an existing table. Export that into a new one.

## What is published

A delete of an absent key publishes nothing. Otherwise a timer that had fired and was then deleted would look
both fired and cancelled. An expiry carries the row's value, since that is a timer's payload, but only up to
4 KiB: one command expires 8,192 rows, and with values of 1 MiB it would publish 8 GiB.

## What other tables pay

With scans and change streams both added (`6ec0c22`) and not used, the simulator's trace hash over 200 seeds is
that of the commit before. The commit protocol's cost example gave 45 µs of CPU for an update, against 46 before. Each
is the mean of 15 readings that ranged from 33 to 59 on a busy machine, so that rules out only a large cost.

## What the tests found

In 3,000 seeds of the simulator, 247,579 timers fired and 27,503 were cancelled, and every stream folded to its
table. So did the fault suite's, through each of its scenarios. Seven mutants of these rules are each caught within
200 seeds (`cargo xtask mutants tables-`).

We guessed that a timer always fires soon after the faults end. In seed 20 one did not. Every machine had rebooted,
and the wall clocks then jumped 30 days ahead. While the length of such a stop is in doubt, a lifetime starts by the
wall clocks and ends by the last time known, so that nothing expires early ([cluster-time](cluster-time.md)). The
timer was therefore set for 30 days later, and stayed so once the clocks were right. That is the intended trade, and
[the guide](../docs/tables.md#timers) now says so. The checker allows a timer to remain only in such a run, and only
if its time is still to come.
