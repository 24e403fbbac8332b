# Catching up while the cluster writes

**Decision.** A follower that is too far behind installs a snapshot's metadata first, takes the live log
from there, and fetches a checkpoint second.

## The problem

A follower that needs 40 GB of table, while 150 MB/s of new writes go by, may never catch up. The
usual order is snapshot first, log second. The leader must then keep its log for as long as the
snapshot travels, and if it does not, the follower needs another snapshot, for ever.

## Options

Only the last was built.

1. **Pin the leader's log during a transfer.** A slow follower then fills the leader's disk, and
   the backlog still has to be sent afterwards.
2. **Send the checkpoint that exists, and the log since it, together.** The sender pins its log
   back to that checkpoint, which may be half the log's budget ago.
3. **Skip first, fetch second.** Chosen. The follower restarts its log at the leader's present, and
   takes the live tail from that moment. It then asks any replica for a checkpoint that reaches the
   point of the skip. That replica makes one, which is cheap, as it is only the latest changes.

Nobody pins anything but the receiver, and it only for one partition's transfer: a shard skips at
most a few partitions at a time, so the tail that waits in memory is small. The receiver grants a
[window](#a-window-of-chunks) of pieces, so pacing is local.

A transfer resumes from its last piece after lost messages. If its sender dies or
[needs the disk](bugs/bug-171-transfer-fills-its-sender.md), or the receiver dies, that partition starts again; those already fetched do not.

## Wrong guesses

- *"A replica that has skipped cannot lead, but the others can."* Not if its log is the longest.
  Then nobody is elected, and the only other replica holds the entries that it needs but does not
  know that they are committed, so it will not apply them. The simulator found this within 2,000
  seeds. A request for a checkpoint now names a committed entry, and so tells the sender.
- *"A skip throws away nothing that matters."* One does not. Two in a row, by both followers, leave
  some entries on the leader alone. A leader now lets a voter skip only while a majority is whole, as
  far as it knows. A new leader may not know, so a follower also saves its state before it skips,
  and lends that checkpoint even while it is restoring.
- *"Saving what is applied is enough."* A follower also holds entries that it acknowledged and never
  heard were committed, and one that is restoring holds entries that it cannot apply yet. Both were
  thrown away. A skip now names the last committed entry of each of the last 64 terms, from which the
  follower works out which of its own are committed. It applies and saves those first, and one that
  is restoring finishes that before it skips again. Only a follower that has slept through more than
  64 leaders is left to the leader's care alone.
- *"A peer that was seen with an empty disk stays gone."* A node that is still joining answers as
  empty under its new number, and was then never asked for a checkpoint.
- *"A follower that has the tail can help to commit it."* Its checkpoint is a little newer than its
  skip, so it never applies the first entries of its backlog, and has their events only once it has
  fetched them. With the other follower down, acknowledged events were then on the leader's disk
  alone. An independent review found this by reading. The leader now goes on sending to a follower
  that is restoring, and does not count it. If the other follower is down, that partition's writes
  wait for the transfer.
- *"With that, a skip needs no other care."* A follower does now skip only to a point that whole
  replicas committed, so the table is safe. But whole is not the same as having the events. B skips a
  write that C acknowledged, gets its state, and counts again while it has yet to fetch its history.
  If C then skipped without applying and saving that write, its events would be on the leader alone.
  So the care above stays (`installing_a_snapshot_keeps_what_was_acknowledged_but_not_applied`). That a follower
  finishes one restore before it skips again may be needless now, and has no story of its own.

## A transfer that nobody serves

A replica that is restoring keeps the log from its skip onwards. With no peer to serve it, the
node's log grew without end as its other partitions went on writing. Dropping those entries would be
simplest, but if its checkpoint was damaged it may have acknowledged them. So once two senders in a
row have failed it, it writes them again whenever they grow old, and no longer counts against the
transfers that its shard may run (`c63a821`). A story covers this
(`a_transfer_that_nobody_serves_does_not_pin_the_log`). 2,000 random seeds never reached it.

[healing-at-size.md](runs/healing-at-size.md) has the measurements.

## A replica that never finishes restoring

A leader lets only a minority of the voters skip at a time. A replica that is restoring now counts
against that only while it has answered within a second, and for 20 seconds at most.

Before, it counted until it said that it was done. One that died while restoring kept the third
replica from skipping for ever, so a sound majority could not commit. An independent review showed
that in the simulator. Asking only whether the peer is alive would have left the same wedge for one
that is at its disk limit or keeps crashing, so there is a deadline too. Dropping the rule would
also be safe, since a replica saves all that it helped to commit before it skips. We kept it because
two replicas that are restoring cannot elect a leader if the third then stops.

## A backlog that is still in the log

It is paced too, since sending it at once stalled the leaders: see [slow-nodes.md](slow-nodes.md).

## A rejoin under the main job, after the fix of bug 81

`kore bench orders --local 3 --rate 50000 --preload 5000000 --fault rejoin-empty`, on one 32-core machine, three alternate runs each. The table
has 3.4 GB, and the hot merchant has 30% of the updates. Every run was verified, and took one pass.

| commit | log | seconds to catch up | MB fetched | p99 of updates, ms |
|---|---|---|--:|---|
| `b0ff177b` | default | 30.6, 27.8, 20.8 | about 3,410 | 52, 70, 46 |
| `9bd3b7a7` | default | 43.7, 47.2, 33.9 | about 3,410 | 157, 120, 150 |
| `b0ff177b` | 256 MiB | 28.0, 25.7, 31.7 | 3,669 to 3,686 | 37, 37, 56 |
| `e5e0061e` | 256 MiB | 46.2, 48.4, 26.3 | 3,622 to 3,664 | 124, 119, 80 |

The machine is nearly full at this rate, so the CPU that the fixes take shows as latency. Its host was also busier during most runs of the later commits: the one quiet
run took 26.3 s. At 60,000 updates a second, no run of six had caught up when it ended, 45 s after the restart. They were verified too.

This job spreads its table over 512 partitions, so `b0ff177b` needs only one pass too. [Bug 81](bugs/bug-081-hot-follower.md) took one large, hot partition.

## A window of chunks

**A transfer has up to eight chunks in flight, and a follower is sent old entries at four times the rate of writes.**

On [forty VMs](runs/forty-machines-again.md) an empty node took 81 s. For the last 45 s its counters showed about 30 MB/s, the live log included, and its threads were mostly idle. Each transfer had one chunk of 256 KiB in flight.

| option | |
|---|---|
| Chunks of 2 MiB | Not built. The sender's read, the link and the receiver's loading would still take turns, and each chunk would hold up a shard for milliseconds. |
| The receiver asks for several chunks | It cannot, because only a read shows where the next begins. |
| **The sender reads ahead, up to a window that the receiver grants** | Kept. A node's transfers share 32 chunks, which is half of what a connection buffers. |

With `--network-delay 20ms --raft-groups 6 --partitions 60 --preload 800000 --rate 3000 --clients 200 --log-size 64MiB`, a node fetched 521 MB in 3.2 s, against 8.4 s. That is one run each.
Each second's p99 stayed at 139 ms during the transfer. It rose to about 500 ms for the second in which the leaders returned, with both builds.

The first receiver dropped a chunk that had overtaken another. The simulator reorders freely, and one story counted 22 rewinds. It now keeps such chunks.
The stories that act in the middle of a transfer keep a window of one. Random seeds have the full window.

The hot follower that took 24 s on those VMs spent 8.2 s replaying its own log, which is unchanged. It then spent 8.5 s on a budget that earned twice the writes, with its shard half idle. The larger budget was not measured by itself.

A wrong guess was that a majority returns late under `kill-two-hot-leaders`. The second kill comes 7 s after the first, and that figure cannot be less.
