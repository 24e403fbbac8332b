# Many readers, and readers who are behind

**Decision.** Readers share a tail cache, a busy leader sends them to its followers, and reads from disk are
throttled.

## The problem

[tails.md](tails.md) left 300 readers four seconds behind at 5,000 updates a second. Followers could
serve a tail, but no client asked them to, and a replay read the disk as fast as it liked.

Two benchmarks came first (`4054e91`): the main job with 300 groups and a replay, and a crowd of
readers on one partition that takes 75,000 events a second. With 300 groups, serving consumers took
50 µs for each update, and no function had more than 3.2 of them: it was HTTP/2, copies and wake-ups.
The crowd was too slow at 100 readers.

All figures are from short runs of three local nodes on a 32-core VM. Runs that differ by one
setting used a build in which that constant could be changed, which was not committed.

## What changed

- **Boards** (`70b5803`). Every reader used to take the lock that the shard appends under, cut a run
  of its own there, and copy the runs together. Now one reader does that for each peal. A queue for
  each consumer would be simpler to read from, and was not built: thousands of stalled consumers
  would each pin memory, where a board is swept by time.
- **The pause** counts pushes as well as pages, and may reach 16 ms rather than 8.
- **Framed tails** (`40c383e`). A page goes from the shared buffer to the socket, and the client
  slices what it read. gRPC remains for other clients.
- **Referrals** (`c48228d`, `2b7bc98`). The leader decides who reads from a follower, since only it
  knows of a crowd. Reading everything from followers was argued against, and not built: on a quiet
  partition they hear of a commit late, and a frozen one would delay events that have nothing to do
  with it.
- **Paced reads** (`b5e23cb`, `dcf27b0`, `0b0fa25`), by time rather than bytes, so that there is no
  setting to get wrong for a slow disk.
- **The shelf** (`c709d0f`), which the pacing made necessary. See below.

## One partition

`kore bench crowd --local 3`, with steps of 1.5 or 2 s. CPU is the nodes', for each delivery.

| | most readers that kept up | events a second | GB/s | ns | the next step |
|---|--:|--:|--:|--:|---|
| `4054e91` | 50 | 3.8 M | 1.1 | 299 | 100: p99 64 ms |
| `57136f1`, without boards | 100 | 7.5 M | 2.2 | 158 | 200: p99 75 ms, appends' 53 |
| `57136f1`, without referrals | 200 | 15 M | 4.5 | 112 | 400: falls behind, at 20 M |
| `57136f1` | 400 | 30 M | 9.0 | 84 | not tried |
| `2b7bc98` | 500 | 37 M | 11.2 | 77 | 550: p99 89 ms |
| `2b7bc98` | 600 | 45 M | 13.5 | 75 | not tried |
| `2b7bc98` | none | | | | 500: p99 1.8 s |

In the last run appends had a p99 of 128 ms before any reader came, so something else had the
machine. A reader, with its checks, went from 336 ns for each event to about 180.

The ceiling is probably the two threads that each node has for consumers: one node alone stopped at
20 million a second with both of them busy. That is 48 Gbit/s of values, on loopback.

## Beside the main job

60,000 updates a second, 300 groups that read every event ten times, and a replay of 1.3 to 2.3
million events a second throughout. There was no preload, and the warm-up was 10 s at most.

| | measured for | writers' p99, ms | consumers' p99, ms | |
|---|--:|--:|--:|---|
| `4054e91` | 6 s | 14.3 | 21.8 | serving took 50 µs an update, reading 33 |
| `c48228d` | 6 s | 15.0 | 28.3 | serving 33, reading 19 |
| `57136f1` | 5 s | 57.0 | 71.2 | one stall of 117 ms |
| `57136f1`, unpaced | 5 s | 15.4 | 29.4 | |
| `82492ca` | 26 s | 26.2 | 39.2 | real groups from here on; half of it from a cold cache |
| `dcf27b0`, reading ahead | 11 s | 14.3 | 28.9 | cold cache |
| `dcf27b0`, resting as `0b0fa25` does | 11 s | 12.6 | 27.6 | cold cache |
| `0b0fa25` | 27 s | 22.4 | 34.2 | the generator itself ran 3.2 ms late |
| `0b0fa25` | 27 s | 12.8 | 28.0 | |

So the old code could already pass this, and three of these runs did not. The main job with only four
consumers had stalls of 50 to 300 ms in the same sitting, so the VM is the likely cause. That is not
shown. Nor is it shown that pacing helps the writers while the page cache has everything.

For a cold cache, the segments were dropped from it every two seconds. The kernel here reads 8 MB
ahead, unseen by any pacing, so segments are now read without. The one pair of runs favours that,
by less than the first cold run had led us to expect.

With four consumers at 100,000 a second, serving and reading together fell from 6.4 µs for each
update to 4.4. Pauses of at most 5 ms and of 16 were run alternately, four times each, and the
writers' p99 varied far more from run to run than between the two.

300 readers of everything at 5,000 a second now keep up: 37.5 ms for them and 6.4 for the writers
(`c48228d`).

## At full length

`93fe90e` on a fresh 32-core AMD VM, three verified runs of each.

- `crowd` kept up with 400 readers each time: 30 million events and 9.0 GB a second, at 129 to 148 ns.
- 300 groups and a replay beside 34,000 updates a second, half of that VM's capacity, **missed**. The
  writers' p99 was 20.1, 22.5 and 25.9 ms, and the consumers' 45.6, 51.6 and 58.0. The host kept the
  VM's cores waiting for 649 s in all during those 357 s, which may be why.

On the Intel VM the same job beside 45,000 a second, half of its capacity, passed in three runs of
three. The writers' p99 was 10.4, 9.0 and 8.3 ms, and the consumers' 27.7, 26.7 and 26.1.

## What went wrong

Four hundred readers who joined at once were still 1.2 to 3.4 s behind after two seconds, in three
runs of three (`0b0fa25`). The leader waited a second to see that the partition stayed busy, and
could not serve them for that long. The wait now shrinks with the crowd, and the same step passes.

That showed something worse. Pacing divides a fixed rate among all who read the disk, so enough
readers who fall out of memory together never return to it. They now share what was read. To try it,
the threads of 150 readers were held to one core for five seconds, and measured five seconds later:

| | given a second, of 11.25 M appended for them | p99 |
|---|--:|--:|
| without the shelf, on a busy machine | 7.9 M, so losing ground | 8.2 s |
| with it, on a busy machine | 13.5 M | 3.5 s |
| with it, on a quiet one (`2b7bc98`) | 11.3 M, having caught up | 21 ms |

## Left alone

- Readers at offsets far apart share nothing, and still divide the disk's pace between them.
- Kafka's fetches are paced and use the shelf, but not the boards. Their fan-out was not measured.
- A tail leaves a frozen leader after 400 ms of silence, and one that is cut off when that steps down,
  even if the client has heard of a successor sooner.

The pause and the referrals have since changed: see [consumers-on-a-wide-cluster.md](consumers-on-a-wide-cluster.md).
