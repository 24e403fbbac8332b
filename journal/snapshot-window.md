# A window for snapshots

**The receiver grants a window of bytes, and the sender streams its checkpoint file into it. A node's transfers share 12 MiB. The replica whose link has most room sends, and what a commit waits for goes first.** This follows [catch-up](catch-up.md).

## The problem

A transfer asked for 256 KiB and waited for it, and a shard had four transfers. So an idle link of 280 MB/s carried 100, 67 and 29 MB/s at round trips of 1, 7 and 20 ms. On forty machines an empty node took 81 s.
The first sender was always a follower, which for the hot group is the node that readers have filled.

After a second failure, a new leader commits nothing until the returned follower has its backlog. That was sent with a window of a thirty-second of what was left, and so ever more slowly.

## The options

| option | why not, or why |
|---|---|
| Larger chunks, one at a time | The link idles for a round trip after each, and a shard stalls while it loads 8 MiB. Not built. |
| Several requests in flight | The receiver does not know where the next chunk begins: only the sender's disk knows the blocks' ends. |
| **A window, with the sender keeping its place** | One request for each chunk, as before, which now also acknowledges. The sender holds positions and no data. |

- **The window begins at one slice,** and grows by twice what arrives. It is at most the transfer's share of 12 MiB, 100 ms of the node's rate, and a quarter of the memory that is left. A group that is written fast gets more, as it [must outrun its writes](catch-up.md). That replaced the rule that doubled chunks when a backlog overflowed.
- **A loss goes back to the last acknowledged place** after 400 ms, with one slice again. Chunks that overtake another wait at the receiver, up to a window. Chunks have a TCP connection of their own, so both are rare outside the simulator.
- **The sender** is the peer that is heard, whose link is not full, whose round trip [does not stand out](runs/forty-machines-with-budgets.md#why-bulk-bytes-were-slow), and that sends the fewest bytes. A leader's count a quarter more, and it loses ties. Bytes are compared in steps of 10 MB/s: at first the noise of two idle nodes sent every transfer to one, and one connection carried only 130 MB/s at 20 ms.
- **A group that has no quorum without this replica** gets the next permit, and the whole window of its shard. Old entries that a commit waits for get a window of 8 MiB at once, and are not [bulk](bulk-budget.md), so readers give way to them.

**Wrong guess.** The sender's places were first kept in the checkpoint scheduler, which starts afresh after each checkpoint. Every checkpoint then cost a transfer a timeout. The simulator's counts of passes showed it.

## Measured

An empty node fetched and saved 408 MB over an idle link of 280 MB/s. Each cell is one run of `table-size slow=3 keys=600000 dir=/dev/shm log=64MiB`, in MB/s.

| round trip | before | with the first [controller](bulk-budget.md) | now |
|---|--:|--:|--:|
| 7 ms | 68 | 54 | **231** |
| 20 ms | 32 | 56 | **158** |

The aim of 70% of the link is met at 7 ms, and missed at 20. The likely limit there is TCP's buffers, of about 3 MB for each of two senders, and the round trips in which each group's window grows.
In `two-in-a-row`, writes paused for 1.6 s after the second failure, and for 2.0 s before. The runs are in [full links](runs/full-links.md).

**A second reading** found that a group's writes switched the throttle off, as they did before the window: one byte earned allowed a whole slice. With `--catch-up-rate 1MiB` and under 1 MB/s of writes, a node fetched 37 MB/s.
The receiver's budget uses the same throttle. A transfer must now have earned a slice, and a like run fetched 2 MB/s. Over a link of 3 MB/s an empty node got 1.6, and 1.1 before the window.

The simulator's older stories keep a window of one slice, because they need a transfer to outlast many writes. Random seeds draw 1, 8 or 48 slices.
