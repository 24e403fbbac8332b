# Sweeps of fresh simulator seeds

**About one fresh seed in 4,000 failed at first, nearly each in its own way. Two failures ended a lifetime early, by a pause of a majority's machines. None lost or doubled a batch.**

## The sweeps

Each seed ran in one mode, in chunks of 40. A quarter ran with no flag, a tenth each with `--timers` and `--recovery`, and a twentieth in each other mode.
Two seeds in three have several partitions to a Raft group. A seed takes 0.4 s of CPU in an optimised build.

| code | seeds from | modes | ran | failed |
|---|--:|---|--:|---|
| `5e9d2a8b` | 410000000 | all | 21,800 | 410005806, 410008040, 410008632, 410011040, 410015345 |
| `5d43924b` | 411000000 | all | 14,800 | 411002208, 411002454, 411004391, 411004432 |
| `083ba9d6`, less its last fixes | 412000000 | all | 9,440 | 412003781 |
| the same | 413000000 | timers, snapshots | 5,000 | none |
| `083ba9d6` | 414000000 | all | 9,720 | none |

All modes but `--moves` pause and reboot machines, with synchronised clocks and without. All but that and the three with backups also make most clocks jump.

## Faults of the product

Each is fixed, and has a test that failed without its fix.

| found by | what happened | cause, and the rule now |
|---|---|---|
| `--recovery` 410011040 | Events aged by a pause of 1.3 s, and in the story a key ended 30 s early. | Two of three machines were paused and went on. One came back with an old disk, and took the third's time with no dispute. Now the node that ran on remembers such a majority, and disputes the pause itself. |
| 411002454 | A key ended 0.3 s early. | A stop was believed from slow heartbeats. The time's wide bounds reached the wall clocks, were narrowed to them, and so gained an earlier pause. The lead now stands as far as the readings allow. |
| `--transactions` 411004432 | A partition refused writes, though its majority had room. | The map still called a returned node silent, as the control group could not commit. A leader now goes by that node's answers. |
| `--tier` 412003781 | A lone replica had a hole for good, and its next move never ended. | It had skipped events that its peer had deleted. Its move ended before it had saved that, and it was killed. Skipped events now count as missing until then. |
| `--backups` 4720036 | A stop stayed in doubt, with perfect clocks. | Readings that were too wide to agree counted as disagreeing. They now count as unheard. |
| an earlier run | The same, after a power cut in a cluster's first second. | The time began from two clocks, which are no majority. A founder now waits up to 3 s for one. Random runs no longer wait 2 s before their faults. |
| `--timers` 4710194, 410008632 | A kill in the first second moved a timer. | A new log counted its lifetimes as unconfirmed since 1970. Also, the first time was used before it was saved, and before the peers had it. Mending only one of the three does nothing. |
| `--timers` 410008040 | A timer moved by 6 s, though one replica had run throughout. | The new leader went by its first quorum. Before a long leap it now waits 100 ms for the rest. |
| `--tier` 220 | A stray object stayed until the next inventory. | A second upload had more events than the first. A leader now deletes its own upload once a rival is listed. |
| real processes | A key was deleted 6.8 s late. | [Its put was only prepared](../delayed-deletions.md#a-put-that-was-only-prepared) at the leap. |
| an old story | A key waited for no reason. | A restarted node replaced its companions with the first neighbour that it heard. It now saves when it met them. |
| an old story | A node's date was 58 ms ahead. | Accepting the clocks went by the later bound of the elapsed time, and now goes by the earlier. |

The last two stories had passed by luck, and failed once the first commit came 0.1 s later.

## Faults of the simulator

| found by | what was wrong | the check now |
|---|---|---|
| `--compaction` 410005806 | The operator looked at a lone control voter in the instant of its start, and never again. | It looks 100 ms later. |
| 7320083 | A leader applied a replacement, and lost it with its process. The operator went by that map, and so trusted no disk beside the lost one. | It goes by the running nodes' maps. |
| `--timers` 410008040 | The oracle took lifetimes for confirmed 4 s after a reboot, even with no leader. If the replica that ran on is away, nothing has measured the outage. | Without perfect clocks, a timer may also move if most replicas' worth of hosts restarted during its life, and one of them lost its clocks. That allows more than before. |
| `--snapshots` 410015345, 411004391 | The last scans did not finish in a minute. The readers ignored the rests that leaders ask for, which the server obeys. That this was the cause is only argued. | After the faults, readers take turns and wait out the rests. The minute stays. |
| `--backups --follow` 411002208 | A base that the run limited to 5 kB/s was still being copied after 120 s. It had made 444 reads, some in each ten seconds. | The 120 s count from its last advance. That allows more than before. |

## Backups under faults

A run completed 2.25 backups on average, and later 2.02. The guess was that cuts are taken again for a changed name. That is under half of it. Seeds 0 to 1,199, with an error of about 0.05:

| what was taken away | backups a run |
|---|--:|
| nothing | 2.07 |
| the new cut after a name is created, which correctness needs | 2.19 |
| several partitions to a group, which take more reads | 2.17 |
| the nemesis's pauses of machines | 2.14 |

The bound of 1.81 a run stays, and now applies to 832 runs in place of 208.

## Not built

- A founder could claim that its time has had no leap since 1970. One with an old disk would claim that too, and a key could end early.
- A restarted node could keep its companions for a fixed 0.5 s, with no new record. A paused majority could confirm a lifetime within that time.
- Known issues 477, 478 and 500 have no small rule. They need a new layout of rows, heartbeats with no synced mark, and a check of the map from the shards with a new error.
