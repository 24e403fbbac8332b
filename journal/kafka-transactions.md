# Kafka's transactions

**An open transaction's records wait as rows on their own partitions. One batch commits it, and turns those rows into
events, in steps of about a megabyte.** Produce reports no offset, except a lower bound to Kafka Streams.

A first version is in commit `301256f0`, and was never released. Options with no commit or figure beside them were only argued.

## The problem

Kafka appends a transaction's records at once, and marks them committed or aborted later. So a `read_committed`
consumer cannot pass the first open transaction, and offsets have gaps. Kore promises neither of those: an event
gets its offset when it commits. But Produce's answer has an offset in it, and comes before the commit.

## Where the records wait

| option | |
|---|---|
| In the log, with markers and a last stable offset | It is Kafka's design, with Kafka's stall and gaps. |
| In a coordinator's memory, and then one batch | Every record crosses to another node, a failover aborts every open transaction, and the limit is a batch's 4 MiB. Streams flushes a cache of 10 MiB into one transaction by default. |
| In rows, read back and appended in several batches after a decision | It has no limit, but is not atomic. A new owner of a Streams task could find the changelog's end before the last batch, and restore too little. Somebody must also finish the job if the node dies. |
| **In rows, which one batch names and publishes** | It needs one new kind of part. The commit's log entries are small, and the records cross the network once. |

So a transaction is a batch, and the [rules](../docs/commit.md#the-thirteen-rules) hold for it unchanged. There
is no coordinator to load or to fail over, only conditional writes to a row for each transactional ID.

The price is that staged records are in memory on every replica. That is why a transaction has limits, where Kafka's has none.

## What Produce answers

We read what each client does with the base offset.

| client | with -1 | with another negative number |
|---|---|---|
| Java's producer | `hasOffset()` is false for every record. | It adds the record's index, and `hasOffset()` is true. |
| franz-go | Every record gets -1. | It adds the index. Its own test requires that offsets rise. |
| sarama, librdkafka | They add the index, so a record batch seems to be at -1, 0, 1 and so on. | The offsets stay negative. |
| Kafka Streams | It logs a warning for each record, and does not advance its checkpoint. | The same. |

Streams saves the last offset of each changelog with its store, and after a clean stop restores from the next one. An
offset that is too high would skip records, and give a wrong state. One that is too low only replays records that the
store has already.

| option | |
|---|---|
| Reserve offsets when staging | Other producers would wait, or an abort would leave a gap. |
| Tell everybody the offset that the record will probably get | It is wrong whenever two producers share a partition, and Kore promises that an acknowledged offset is right. |
| The same, and abort if it turns out wrong | Two transactional producers on one partition would keep aborting each other. |
| Tell nobody | It is safe, but Streams would log a line for each record, and replay its changelog from where it last restored at every start. |
| **Tell Streams a lower bound, and others that there is none** | The bound is the partition's end, plus what the transaction has staged there. A changelog has one writer, so there it is exact. Streams shows it to no application, except through a producer interceptor. |

Streams is known by its producer's client ID, and Java's producer by its name in ApiVersions. Both are guesses that are
safe when they fail, since the client then gets a negative number. The conformance test checks that Streams restores no
record after a clean stop.

## Fencing a group's member

Kafka checks the member's generation at TxnOffsetCommit. From then on the transaction may commit whatever happens to the
group, so the partition's next owner must wait for it, for up to its timeout. We wanted no new owner to wait, so the commit must
fail once there is one. The only error that Streams survives there is `PRODUCER_FENCED`, which is fatal to other clients, so it must
fail at no other time. It took four tries.

| the commit is conditional on | what happened |
|---|---|
| No other member owning the partition, and its offset not having changed | It allowed duplicates, which we found by reading. A partition that nobody owns may have had an owner in between, who has yet to send its offsets. |
| The owner row being the same, as a native commit is | Every classic rebalance rewrites that row, and cooperative consumers go on committing through one. franz-go's `TestTxnEtl` was fenced in five runs of seven on a busy machine. |
| The same, and a cooperative member's row stays while it keeps the partition | It mended that test. But a partition that is revoked still fences its member, which may commit until it has rejoined. |
| **A token that the coordinator deletes when the partition goes to another member** | It costs each such assignment one more delete. |

**A wrong guess.** We also thought that OffsetFetch need never wait. The simulator found duplicates in 15 of 48 seeds: a member
that rejoins reads its offsets again, even for a partition that it keeps, and its own transaction may still be open. So OffsetFetch
answers `UNSTABLE_OFFSET_COMMIT`, as Kafka's does, but only while the transaction can still commit. A row for each partition
names the transactional IDs to look at.

The coordinator does not see such a commit, which would have made it delete a group without members as unused. So
TxnOffsetCommit counts as a use, and gives a partition with no committed offset one of -1.

## Bounding a step of publishing

The first version published a partition's share in one command, up to 64 MiB. In a debug build that held its shard for 90 ms with
records of 1 KB, and for 1.5 s with a million of 20 bytes. Partitions that share a Raft group would add up.

| option | |
|---|---|
| A lower limit on a transaction | Flink's transaction is all that it writes between two checkpoints. The small job below wrote about 25 MB to each partition in one. |
| Give all the offsets at once, and store the events later | The event store appends in order, so every other producer of the partition would queue behind them. |
| Several batches after a decision | It needs a new state in the ID's row, and somebody to finish the job after a crash. |
| **Repeat the command that applies the batch, until no row is left** | Home already waits for its participants' offsets, and a new leader already resends. The rows that are left are the only progress. A transaction of several steps loses consecutive offsets, which Kafka never had. |

So the limit on a whole transaction is gone. It was checked only at the commit, and a commit that fails loses Flink's data. The batch
now has one part for each partition, where it had one for each row, and the lock on a partition's head row covers its staged rows.
The vote still looks up every row, so it takes longer the more record batches there are.

**A mistake.** An abort at first deleted staged rows without that lock. A commit that had lost the race then found rows missing under
its vote, and its partition reported a torn batch. The simulator found that in 10 of 821 seeds.

## What else changed from the first version

| it had | it has | because |
|---|---|---|
| Tables that any batch could name, and a put to `$publish` | A request of its own, with typed parts. The tables have no names. | Without security, a native client could overwrite a group's offsets, or publish events past their limits. The plan of an ordinary batch has no new branch. |
| A timeout by the serving node's time | A lease row, on which the commit is conditional | Cluster time leaps after a stop. Also, a node whose time stood still could find the heads expired, and commit nothing as if it were all. |
| Ordinary TTLs | Those of an idempotent producer's row | Otherwise every transaction would wait for an operator after a power cut. |
| A list of committers that any request could replace | A write that is conditional on the fencing token | A slow TxnOffsetCommit with an old token hid another transaction's open offset. |
| A fence when a member got its partition back, or a topic was new to the node, or deleted | None of those | `PRODUCER_FENCED` is fatal to most clients. A `trust-disk` that lost nothing still fences, because nothing shows that it did. |
| Heads that lasted a week | Heads that last an hour past the timeout | Flink can take a new producer for each checkpoint. |

EndTxn does not say how much was sent, so after a restore or a recovery the rest of a transaction looks whole. The ID's row therefore
records the cluster's ID, and the term epoch of each partition. Counting record batches in that row would cost a write for each, and
a restore would take the count back too.

## Measured beside Kafka

`cargo xtask suites --pause`, and the same with `--kafka`, kill a franz-go producer that has a transaction open on one
partition. Another producer writes there every 2 ms, and a `read_committed` consumer times its longest wait for a record,
over 25 s. The transaction's timeout is 10 s, which is Streams' default. Both clusters had three nodes, and ran at the same time on one
machine of 32 cores with a load average of about 25. Kore was a debug build.

| three runs each | before the kill | after it |
|---|---|---|
| Kore | 66, 37 and 41 ms | 19, 19 and 71 ms |
| Kafka 4.4 | 21, 20 and 42 ms | 15,457, 12,117 and 15,547 ms |

Flink 2.0.0's exactly-once sink, with connector 4.0.1 and its default timeout of an hour, wrote two million records of 500 bytes
to three partitions, with a checkpoint every 10 s. The job was made to fail once during a commit and once in mid-transaction, and a node
was killed. Each record was there once, with no gap in the offsets.

A transaction's record batches for one partition are not pipelined, and each first reads two rows. In the first version's debug build that gave
57% of an idempotent producer's rate on one partition, and 72% on six, in one run each.

## Many transactions at once

Each transaction had a bound, but their sum had none. So enough of them took a node near its memory limit, where native batches are refused too.
Now each shard reports the size of its staged rows at every reading of memory. A node that is short of room says so in its pressure report, and a broker admits a record batch against the least room among the replicas.

| option | verdict |
|---|---|
| Each broker counts what it has admitted | Not built. It cannot see what other brokers, a failover or a restart put in its memory, nor what an EndTxn at another node frees. |
| Refuse on the shard, like a full stream | Not built. The shard does not know a transaction's size, so one large transaction would stop all the small ones. |
| Only a retriable error | Not built. A client commits only once all its records are acknowledged, so transactions that hold all the room would wait for each other until they timed out. |
| A transaction grows while it is smaller than the free room, and aborts after waiting 3 to 8 s | **A wrong guess:** that the first to abort would let others finish. With 24 producers of 20 MB and a limit of 400 MB, none committed in seven minutes, because each began again at once and took the room back. |
| The same, but the largest that waits may use all the room, and the others leave it enough to finish | It passed through one broker. But 16 librdkafka producers of 40 MB, on six partitions and three nodes of 500 MB, made 53 aborts and no commit in 150 s: each broker favoured another. Small Java transactions beside them waited up to 6.7 s. |
| **The same, but the oldest is favoured and never aborted, and the last 4% is for small ones** | Chosen. |

That run found two more faults. The record batches behind a refused one got a retriable error, on which librdkafka hangs. And after an abort librdkafka skips the refused sequence numbers, so its next transaction was deferred until it timed out.
With both mended, no node passed 380 MB, none of 373 native puts failed, and the small transactions waited 0.5 s at most. **But only 5 of the 16 committed.** The other 11 reached their timeout of 60 s, and were fenced.
In an earlier trace, librdkafka fell silent when one broker's retriable error arrived around another's final one. Aborting at the broker would free the room, but a late request could then abort a transaction that Flink has promised to commit.

## A late EndTxn

In Kafka's first protocol EndTxn does not say which transaction it ends, so a delayed copy can commit part of the next. Kore
offers `transaction.version` 2, in which each transaction has its own epoch. Java's client from 4.0 and franz-go use it.
For other clients the hazard is Kafka's own, and Kore narrows it only once the request has begun to run.

## A record batch that overtook a failed one

Heads expire, so once an epoch is half an hour old, a partition with no head takes any sequence number. **We wrongly guessed** that
a skipped record batch would be sent again, be refused, and abort its transaction. But librdkafka takes an acknowledgement for that
of every earlier record batch. With the ID's partition paused for seven seconds, three of six such producers were told that two records
had committed, and only the second had. Now a record batch is deferred if the one before it on its connection failed, and none of 18 lost one.
Refusing every such number would have aborted a transaction after each idle hour.

These attacks with librdkafka found nothing. Each ran once, on eight partitions in three Raft groups.

| attack | result |
|---|---|
| Six backups during commits of 90,000 records, with the tier on and three nodes killed in turn | Each restored whole transactions and their offsets, though some cuts fell between steps. |
| Five KIP-848 members copied 4,000 records through 26 pauses, 7 kills and 4 restarts of a node | Each was copied once. Five commits were fenced. |
| One of two topics was deleted 0 to 60 ms into a commit of 400,000 records | The other had all of its records. |

The conformance test sometimes failed because franz-go gives up on EndTxn when its search for the coordinator dials a dead node twice. Over nine
kills of a node, 10 of 25 of its drivers died so. The driver now sends the same EndTxn again: 12 of 25 had to, and all committed every transaction once.
