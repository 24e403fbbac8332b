# An update's bytes on disk

**Rows, request IDs and events leave out what they repeat of their neighbours. Groups take even turns at checkpoints, a whole period apart, and the log overwrites as few files as it can.**

## The problem

The main job did 200,000 updates a second in memory, and about 100,000 on a VM's disk. A probe with no Kore overwrote three rings with synced writes, and wrote other data beside them, for 60 s:

| log, MB/s | each ring, MB | other data, MB/s | a flush's p99, ms |
|--:|--:|--:|--:|
| 460 | 700 | 170 | 0.9 |
| 460 | 700 | 240 | 86 |
| 460 | 700 | 320 | 19 |
| 300 | 512 | 320 | 19 |
| 460 | 128 | 320 | 110 |
| 460 | 700 | 320, into reused files of 3.2 GB | 80 |

So the log's rate hardly matters on this disk, and nor does reuse. What counts is **the distinct bytes that are touched in half a minute,** of which about 7.5 GB pass, rings included.
On each replica an update wrote 963 bytes of log, 348 of events and 328 of checkpoints. The values are random.

## The meters

`cargo xtask cost --bytes 90 --per-iteration 70` runs three nodes' workers in simulated time: 140,000 updates a second, with the job's lifetimes, keys and two million lasting rows. It takes over five minutes and 10 GB.
It counts one node's bytes by kind of item. Its nodes do not know that their disk has room, so they rewrite sooner than real ones. The example `event_costs` counts the bytes of events.

## Where the bytes were

The sizes of single items are sums from the formats. The last column is from the meters.

| what | before | now | for an update, before and now |
|---|---|---|--:|
| a claim | 60 of value, 41 of key, 14 of tag, table, version, expiry and length | 60, 8 and 3 | |
| a status | 200, 41, and 9 or 15 | 200, 8, and 3 to 5 | |
| both rows | a status in 57% of the updates | in half | 259, 178 |
| a request ID | 16 of ID, 8 of fingerprint, about 17 of receipt, 3 of lengths | about 11, 8, 9 and 1 | 43, 30 |
| intents and records | | | 1.8, 1.4 |
| tombstones | | | 0, 0 |
| an event | 300 of value, about 12 of key, 8 of framing, and its share of a header of 61 | | 354, 340 |

**Tombstones, intents and records were wrong guesses.** An order is overwritten and never deleted, and one mark stands for all expired rows.

## What each step gained

Checkpoints are for an update on one replica. The held log is the most that could not be trimmed, in seconds 60 to 90.

| step | checkpoints, seconds 10 to 60 | seconds 60 to 90 | checkpoints a second | held log, MiB |
|---|--:|--:|--:|--:|
| before | 305 | 356 | 21 | 566 |
| runs of rows, and deltas of request IDs | 227 | 228 | 21 | 566 |
| turns, and a usual size that leaves out request IDs | 209 | 210 | 16 | 390 |

- **Runs.** A row leaves out the prefix that it shares with the one before, and has its version and expiry as steps. A suffix of digits and `a` to `f` takes half its length. Values are left alone.
  The smaller files also stay below the size that calls for a rewrite, which is the gain after 60 s. Waste is still judged by what the rows would take in full, or segments would begin too late.
- **Turns.** A checkpoint was due at a random 35 to 70% of the log's usual size, but the ring had to hold the longest wait. Now each waits 70%, and the golden ratio spaces the groups.
  A log that may not grow keeps the random draw, because it needs the margin.
- **The hot group's request IDs** made it count as a large group, which may keep four times its size of log. So the ring grew by half from second 35 on, while the other groups checkpointed as often as before.
- **The newest trimmed segment is reused first.** The log used to rotate through all that a peak had left, up to 256 MiB. A test shows that it no longer does, and the gain on real nodes was not measured.

With `--log-mib 64`, checkpoints take 8,100 instructions for an update on three replicas, up from 5,400. Both counts include the meter's own reading of one node's blocks, which it no longer does there. The time was not measured.

## The log's usual size

| usual size, MiB | held log, MiB | checkpoints, bytes for an update | both, in MB for half a minute |
|--:|--:|--:|--:|
| 320 | 246 | 241 | 1,270 |
| 512 | 390 | 209 | 1,287 |
| 768 | 588 | 189 | 1,410 |

The best is flat between 320 and 512, and each checkpoint also syncs its events' files, which [costs CPU](event-costs.md). So it stays at 512.

## Events

The job's values begin with a label of 28 bytes, which has the run, a time and three partitions. Deltas gain from that as they would from any common header, so the table also has values that are all random.

| bytes for an event, with the index | with the label | all random |
|---|--:|--:|
| before | 354 | 354 |
| deltas within a record batch: **chosen** | 340 | 351 |
| deltas across 16 KiB of record batches | 295 | 318 |

Flushes and syncs took 0.55 to 0.68 µs for an event in all six runs, on a busy machine, so the difference in CPU was lost in the noise.

**The last row is better, but it weakens a promise.** A flipped bit would cost a replica about 45 events, where a test holds it to one record batch. Compressed events already pay that, for 64 KiB.
The commit "events: pack deltas across record batches", which is kept in the history, has it. The format was the same, so either build read the other's files. [A later format](runs-read-from-both-ends.md) has that gain, and keeps the promise.

**zstd is too slow for this.** At `--fast=1` it left 288 to 303 bytes of such events, at under 250 MB/s on a busy machine. That is over a microsecond for an event, on each replica.

## A second reading

It found no loss, and two costs that runs had left without a bound. Both need long keys that differ only at their ends, of which a row may take a 250th of its size.

- **A slice was measured by its stored bytes,** so it could hold up its shard for that many times as long. Rows now count in full. The story `one_pass_is_enough_while_writes_go_on` then kept its first guard, which had been replaced by a weaker one.
- **A file was rewritten by its stored size,** so a restart could load that many more old copies. It now counts as at least half of its rows in full.

**`a_backlog_that_counted_towards_commits_is_never_dropped` failed when small logs took turns too, and Kore was right.** The story deletes one follower's checkpoint and kills the leader, while the other follower lacks entries 305 to 308.
With turns, the deleted checkpoint had reached 306, so only the dead leader had two of the entries. Reads then waited. Two of 40 other seeds do the same without turns.

A recycled segment may now keep its old bytes for 256 segments of log, and [later](runs/every-byte-of-an-update.md#the-ring) 2,048. Kore promises no deadline for that, and an idle node always kept them.

## What the model says

With 192 MiB of spare and open segments beside the held log, 7.5 GB allowed about 91,000 updates a second. It now allows about 117,000, or 127,000 with the rival. These are sums. [Later runs](runs/what-the-disk-bears.md) measured the limit, and refined them.

## What was not built

| idea | why not |
|---|---|
| A second queue for rows with no TTL, in a few files that are overwritten every other checkpoint. | An order's first three states are still 53 of the 209 bytes. They would count once, which by our sums is 12% more updates. It writes no less, and transfers, backups and recovery would all need to merge two queues. |
| Leaving young rows out of a checkpoint, since the log has them. | The log has commands, whose replay needs those rows. A checkpoint is also a snapshot and a backup, so it must be whole. |
| A short header for each record batch, which is salvaged by itself. | It would keep the promise, and save about 20 bytes an event. The salt, the index, recovery and salvage would each need a second form. |
| Less padding and smaller trailers in the log. | They are 9% of a ring whose size does not depend on them. Without them checkpoints would be 9% further apart, which is 5 bytes. |
