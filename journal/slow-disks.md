# Slow disks

**A disk costs only the time for which a commit needs it. A leader holds batches back for its own disk only while its group waits for that disk. No limiter takes a disk's latency for a queue. A stall that has ended demotes nobody.**

## The problem

Four rules judged a wait by a fixed time, or by the node's own disk alone. Each then cut a load that the cluster could carry, and [the gate](overload-gate.md) followed it down.

| rule | what went wrong |
|---|---|
| Batches wait while a write to the log has waited 200 ms. | A stall of one disk stopped a third of the leaders, though their followers could commit. With syncs of 300 ms, batches started only while the log was idle. |
| A node is demoted half a second after a third of its last two seconds' syncs were slow. | A stall of one second did that just after it had ended. The leaders then moved in the middle of its backlog, so one stalled disk cost more than three. |
| The vote window aims at 50 ms, or at 1.5 times the wait for our own disk. | With syncs of 38 ms, that left no time for the work on a busy thread. A node with a sound disk beside two slow ones shrank its windows to two batches. It took ten periods to find that normal, and with so few votes each lasted 400 ms. |
| A remote coordinator halves its window when home takes 250 ms. | With syncs of 300 ms, it always does. |

## What changed

- **The hold needs two things:** a queue on our disk, and a group that has not applied what it had logged at its last sample, at most 200 ms ago. The log's bound in bytes, and the step down after 2 s, still apply.
- **A queue is the wait beyond twice the disk's latency.** The latency is the wait of the last write that had under 64 KiB of entries ahead of it, or any shorter wait since. The hold empties the log, so a disk that turns slow is soon measured.
  The gate's excuse for a slow disk's queue was then deleted, since that queue no longer forms.
- **Both windows add the wait for the disks to their limits.** That is the longer of our own, and the second longest that the neighbours report. A quorum can do without the slowest.
- **A disk must still be slow at the moment of its demotion.** One that stalls again while the first stall is in its figure is demoted at once.

## What was measured

Three nodes with one shard and 12 groups shared six cores with the generator, on a busy host. There were 300 clients, one consumer group, no preload, data in memory and no LTO. The cluster could commit 38,000 to 47,000 a second,
depending on the host. These are single verified runs of 8 to 22 s. Delays came from `--fsync-delay` and `--fsync-delay-file`. Latencies are the p99 of commits in each second, in ms.

| fault | offered | before | after |
|---|--:|---|---|
| One disk stalls for 1 s. | 34,000; 30,000 | 2,097, 1,835, 246; 6,442 failed; 5 new terms | 127 at worst, as without a fault; none failed; no new term |
| One disk's syncs take 1 s. | 15,000 | 1,507, 1,245, 16 | 53 at worst |
| It recovers just as a second does the same. | 15,000 | 4,456, 4,063, 3,146, 2,032, 1,442, 254 | 852, 377, 1,114, 459, 12 |
| All syncs take 38 ms. | 60,000 | 19,000 commits a second, and 3,900 at first | 39,600, and 33,900 at least |
| All syncs take 300 ms. | 15,000 | 2,500 a second; 99,975 failed | 15,000 a second, with a median of 820 ms; none failed |
| Two disks of three take 150 ms. | 5,000; 15,000 | down to 18% of the load, and short of it for 6 s | down to 43%, for 3 s |

The changes were mostly measured together. By argument, the first three rows are due to the hold, and the first also to the demotion. The fourth and the last are due to the vote window.
With syncs of 300 ms, the hold and the vote window gave 10,500 a second, and the remote coordinators' window the rest.

These needed no change:

- **One disk after another takes 150 ms.** The p99 was usual again after 2 s each time. That also held with default settings, on cores with a load of 150, at 5,000 a second: 127 and 156 at worst, against a usual 20 to 50.
  That run had 69 new terms in 48 groups. The map had moved 66 leaders, so such a count is no storm of elections.
- **All three disks stall for 1 s.** At three quarters of the capacity nothing failed, and the p99 was usual 3 s after the stall began. At the capacity, the gate refused about one second's updates, and the queues were empty 0.7 s after the stall's end.

## What a second reader tried

- **Power cuts while a leader is ahead of its disk.** In 24 simulated runs its sync hung for 0.5 to 2.1 s under load. Then it lost power alone, with one follower, or with both. The oracle found nothing.
- **The test of a slow quorum waits 3 s twice.** With syncs of 180 ms the backlog was level for 30 s, and the last batch ended 1.25 to 1.75 s after the load. So the wait at the end hides no queue.
  The wait at the start passes over a real cost, the first under [what is left](#what-is-left): with two slow disks, 106 of 750 batches were refused between 0.5 and 2 s, and none later.
  The test now checks that these are refusals. It also shows that the share returns, as the deleted test of the gate's excuse did.
- **The fault scenario `overload` still provokes refusals.** One run with seed 3 had 15,283 answers of "too busy", and no violation.

## Options that were not built

| option | |
|---|---|
| Judge the hold by the group's commits alone | A group without a quorum, or on a slow network, would fill the admission queue and close the gate. |
| The least wait of the last seconds as the latency | Under a standing queue it creeps up, and the limit with it. |
| Serve the newest requests first after a stall | It would keep more updates within 20 ms only if the backlog were also drained slowly, since full iterations make every request late. The oldest would then time out. |

## What is left

- Neighbours report a slow disk after 0.7 s. If it is the second of three, the gate has closed by then, and refuses for about 2 s.
- A group that is making a checkpoint [waits for its leader's own disk](slow-nodes.md#a-leader-does-not-wait-for-its-own-sync).
- A node whose last neighbour but one has just been slow is demoted up to 1.4 s later, since that neighbour's figure still counts as usual.
- A disk that is short of bandwidth, and not of latency, was not measured.
