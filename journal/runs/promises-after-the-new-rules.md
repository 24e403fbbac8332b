# The promises after the new rules for restarts and time

**No run lost, doubled or tore a write, but where it did so on purpose, and none ended a key early. Two faults of Kore's that they found are open. After kills beside a lost disk, the cluster can wait for an operator.
And after power cuts in quick succession, a key can show a later expiry than it did before.**
Reading the rule for time found a third, in which a key ends early: [known issue 162](../bugs/bug-162-paused-majority.md).

This repeats [the check of every promise](check-of-promises.md), [ported](promise-check-port.md) to the new interface. The checker who reviewed the port and made the runs from seed 4200 on wrote none of Kore.
No rule was tolerated. The machine was overloaded, so the runs say nothing of how fast Kore recovers. They use no secured cluster, and none of Kore's libraries.

## Every run

A seed fixes the cluster and the order of the episodes, but not the timing. A run of 300 s draws from all 38 kinds of episode.

| code | seed | nodes | what | episodes | faults | calls | commits | result |
|---|--:|--:|---|--:|--:|--:|--:|---|
| `be5cee9c` | 4101 | 5 | lost disks only | 12 | 70 | 327,385 | 49,178 | passed |
| `d0dfa3ec` | 4102 | 3 | clocks, power cuts and kills | 13 | 68 | 153,601 | 32,773 | **failed: an expiry moved** |
| `9c0fb68e` | 4200 | 5 | 300 s | 31 | 170 | 662,818 | 120,105 | failed by the check's own faults A, B |
| `9c0fb68e` | 4201 | 3 | 300 s | 36 | 139 | 588,906 | 130,767 | failed by the check's own faults A, B |
| `9c0fb68e` | 4202 | 4 | 300 s | 36 | 131 | 526,769 | 86,810 | failed by the check's own fault A |
| `9c0fb68e` | 4203 | 5 | 300 s | 41 | 173 | 656,174 | 113,928 | failed by the check's own faults A, B |
| `9c0fb68e` | 4204 | 3 | `trust-disk` on an old disk, then 120 s | 19 | 71 | 220,348 | 40,046 | failed by the check's own faults A, C |
| `9c0fb68e` | 4205 | 4 | `recover`, then 120 s | 18 | 75 | 264,213 | 39,646 | failed by the check's own faults A, B |
| `9c0fb68e` | 4200 | 5 | 300 s | 34 | 193 | 826,978 | 150,917 | passed |
| `9c0fb68e` | 4201 | 3 | 300 s | 34 | 139 | 867,027 | 194,515 | passed |
| `9c0fb68e` | 4202 | 4 | 300 s | 39 | 165 | 691,987 | 129,953 | passed |
| `9c0fb68e` | 4203 | 5 | 300 s | 40 | 176 | 742,960 | 122,414 | passed |
| `9c0fb68e` | 4204 | 3 | `trust-disk` on an old disk, then 120 s | 21 | 77 | 403,155 | 79,956 | passed |
| `9c0fb68e` | 4205 | 4 | `recover`, then 120 s | 19 | 81 | 375,903 | 70,811 | **failed: an expiry moved** |
| `f68db9e3` | 4210 | 3 | 300 s | 27 | 109 | 653,191 | 121,547 | **failed: a wait after kills** |
| `f68db9e3` | 4211 | 4 | 300 s | 38 | 153 | 937,549 | 183,518 | failed by the check's own fault D |
| `f68db9e3` | 4212 | 5 | 300 s | 43 | 235 | 919,685 | 159,234 | passed |
| `f68db9e3` | 4213 | 3 | 300 s | 45 | 162 | 972,263 | 223,700 | passed |
| `f68db9e3` | 4214 | 4 | `trust-disk` on an old disk, then 120 s | 1 | 6 | 567,515 | 113,801 | failed by the check's own fault E |
| `f68db9e3` | 4215 | 5 | `recover`, then 120 s | 1 | 10 | 505,452 | 88,386 | failed by the check's own fault E |
| `f68db9e3` | 4211 | 4 | 300 s | 40 | 166 | 1,136,144 | 230,536 | passed |
| `f68db9e3` | 4214 | 4 | `trust-disk` on an old disk, then 120 s | 17 | 68 | 571,484 | 105,495 | passed |
| `f68db9e3` | 4215 | 5 | `recover`, then 120 s | 21 | 96 | 599,539 | 107,537 | passed |

`9c0fb68e` is `d3cb3729` before a rebase. `f68db9e3` is the final candidate. A seed was run again only where the check itself was wrong, in five ways:

- **A.** It cancelled chosen IDs over HTTP with no time of the first send, and so was told that they were too old.
- **B.** It started a restored cluster with the old `--replicas`, which a node now refuses.
- **C.** It expected a stream whose creation, by the timing, was among the writes that the run lost on purpose.
- **D.** It required service of partitions that had just begun to move, and whose old replicas had no majority.
- **E.** It did not clear the torn batches of a loss on purpose, which are now a fault until an operator does.

After the last mend, on `f68db9e3`, the check caught all 66 violations that it plants in a history. Two controls, which break Kore's assumptions, failed as they must:
disks that lie about syncs, and an old disk that is trusted. But both now fail because the cluster stays unhealthy, before their histories are read back.

## A wait after kills

In seed 4210 one node of three was killed, and writes went on. A second was then killed, the third got an empty disk, and all were started. No machine had rebooted.
Every partition was down, and `replace` could not finish, until the check gave up after 60 s and ran `trust-disk`. Nothing was lost.

The first node had fallen behind, and its only peer had restarted, so it could not tell that no write had committed without both. [The manual](../../docs/restarts.md#when-a-restarted-node-waits) describes that wait.
But the new rule was meant to make only a reboot wait, and promises 82 and 83 forbid this one. That run was not repeated.

## An expiry that moves

In seed 4102, keys that were put just before a power cut of all machines showed an expiry 0.67 s later after it, at the same version. `d3cb3729` believes synchronised clocks about such keys.

That does not close it. In seed 4205 the power was cut three times in six seconds. A key was put just as the second stop was believed, and 60 ms before the third. Its expiry then moved 254 ms later.
The cause is not established, and that run was not repeated.

The change also has a price. Replicas that were paused and then stamped a key look the same, after a reboot, as ones that stamped it and were then off. So a key can end early by the pause,
even if only a minority of the nodes was paused. The simulator's stories of pauses had no synchronised clocks, and the model has only three machines, so neither showed it.

## Changed tests

The checker read these changes, and ran none of them.

| change | verdict |
|---|---|
| The fault suite's nodes have `--trust-clock`. | No check is looser, and its wrong clocks now claim to be right. It no longer covers clocks that are not synchronised. |
| Tests of outcomes and the libraries' case give the time of the first send, or expect "too old". | As strict. Each interface that was tested for an abort still is, with that time, but for the libraries' `inspect`. |
| The stored-data report accepts "too old" for an ID that it cancelled. | As strict: a lost cancellation would give "no outcome". |
| The test of a rewrite on a full disk keeps filling the disk. | Stricter. |
| The test of a full replica's log no longer writes past the first segment beforehand. | Stricter. |

## The new promises

Reviewers of each change, who had not written it, tried these. The verdicts are theirs, and the checker did not repeat them. "Held" means only that nothing was found.

| area | promise | verdict |
|---|---|---|
| restarts | `init`, run three times at once, founds one cluster. | Held. |
| | `init`, `replace` and a new node lose nothing beside late volumes, and a replaced volume exits. | Held. |
| | No second cluster is founded. | Fails only if `init` is run while every seed's volume is late, as documented. |
| | A secured node takes no order without a node's certificate. | Held. |
| | A partition with a leader serves during a stuck move. | Failed in all four libraries, and is fixed. |
| | Torn batches stay a fault until they are cleared. | Held. |
| | Only a reboot beside a lost disk may wait. | **Fails:** plain kills can too, as beside a dead machine. Seed 4210 met that. |
| time | A shown expiry does not move when one node is frozen, killed or rebooted. | Held in 9 cases, under light load. |
| | With trusted clocks, a reboot of all ends healthy with no command, and with right event times. | Held. Expiries can move, as above. |
| | A restore keeps expiries and events. | Held in one run. |
| | An old release's events do not age by a stop, and still end. | Held for `7e9ce451`. `b0ff177b` was not run. |
| | A paused minority is made up for. | Failed in sparse clusters, and is fixed. |
| | Nothing irreplaceable ends by unmeasured time. | **Fails** with [two majorities apart](../bugs/bug-650-two-majorities-with-two-times.md). |
| | A key is not shown long after its TTL. | **Fails** after [a stall and a power cut with no NTP](../bugs/bug-651-saved-time-behind-the-log.md). |
| outcomes | `cancel` and `inspect` never report an abort for a batch that committed and was forgotten. | Failed, and is fixed in the libraries, the command and HTTP. **Fails** on plain gRPC and in old libraries. |
| | A Kafka producer and native batches never split a key on a new stream. | Failed with the control group down, and is fixed. It then held in 12 races. |
| | Once a native keyed event has committed, no Kafka record stops native batches. | Held. |
| | Reads and writes go on while the control group is down. | Held, except for a new stream's first keyed write. |
| | A dormant group keeps its offsets, and no group is locked out. | Held in 3 simulator seeds. |
| | Groups' rows are bounded near the memory limit. | Failed for a Kafka join, and is fixed. Only a unit test checks it. |
| scans | A scan is of one instant, with every earlier acknowledged batch. | Held: 2,645 scans under faults were exact. |
| | A partition that is down, a lost snapshot, a dropped table and a key in doubt give clear errors. | Held. |
| | Rows that expire during a scan stay in it, and are not in the next. | Held. |
| | Backups succeed beside constant scans. | Held in 30 of 30. |
| | A user who may not read a table cannot scan it, or use its cursor. | Held. |
| | Memory is bounded under 40 readers, and no write fails. | Held. |
| | Readers do not block each other, and a garbled cursor is refused. | Both failed, and are fixed. |
| | Exports leave the main job within 20 ms. | Not checked by the reviewer. |
| privacy | Data, backups and restored data are private. | Held. |
| | Other people's files keep their modes. | Failed, and is fixed. |
| | A secured cluster's data needs `--certs` or `--insecure`. | Held for this release's data. **Fails**, on loopback only, for an old root-only backup, or an old directory that has not yet been started with `--certs`. |
| | A removed node's key has no rights. | Failed on a relayed connection, for a removed seed and for a replaced member, and is fixed. A starting node that hears no honest seed still believes a removed one. |
| stalls | A location's endpoint wins, and an outage of S3 is waited out. | Held. |
| | A drop stalls no other write, and a node forwards round a cut link. | Held. |
| | Every hole in a stream is reported. | Failed for a replayed batch that overlaps a segment, and is fixed. |
| | A disk with no inodes counts as full, an idle node leaves its memory limit, and Kafka's listing is whole. | Held. |
| | The ballast loses no data, and a full disk can rewrite a partition. | Held. |
| | A founding flag that differs is refused, and changes nothing. | Failed for joining and upgraded nodes, and is fixed. |
| | A full replica helps to serve reads. | **Fails** in general: known issue 478. |
| upgrades | Old directories open whole after a kill under load. | Held, in one run of each kind. |
| | No key, ID or event ends early across an upgrade or a restore. | Held in 17 runs, **except** for events in a backup of `b0ff177b` after accepted leaps. |
| | Lifetimes do not grow by an upgrade. | Failed from version 2, and is fixed, except for an ID stored during a doubt, and an event written after the clocks were set back. |
| | A new incremental backup on an old one verifies and restores. | Held. |
| | The old command and libraries work, or fail clearly. | Held, but for the cases that need a new library. The old `backup list` calls a new backup damaged. |
| | `status --wait` is not healthy during a long doubt. | Failed just after a start, and is fixed. |
