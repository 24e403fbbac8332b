# A check of every promise

**Independent checkers held the fixes against the 107 promises that the brief and the documents made at `b0ff177b`. Then, 66
were broken. Now 70 held, 34 are broken by [known issues](../../docs/known-issues.md), and 3 were narrowed by a fix.**

The checkers wrote none of the code that they checked, but for the fixes of bugs 302 and 470, and their programs share no code with its tests. Those are not in this repository. "Held" means only that nothing was found.
The checks found four new bugs. [300](../bugs/bug-300-failed-connection-kept.md), [301](../bugs/bug-301-status-without-the-right.md), [302](../bugs/bug-302-connection-evicts-itself.md) and [470](../bugs/bug-470-events-aged-by-a-stop.md) are fixed.

## How it checks

**Runs.** Three to five nodes run as processes, each with its own network namespace and file system. Clients send batches, reads,
tails and group requests by gRPC, the framed transport, HTTP and Kafka's protocol. Meanwhile 38 kinds of episode kill, pause and
cut off nodes, cut their power, move their clocks, and give them empty, old, cloned, damaged or full disks. Every answer is then held
against the final replay from every replica. No rule was tolerated, and none was changed.

**Cases.** 109 scripts each repeat the case that first showed a bug, on real processes. The table names them by the bug's number.

**The script.** It makes 77 checks of nine promises that the runs leave out, on three real nodes, secured and not. It kills nodes during exports,
imports and replays, and holds some 700 exit codes against the table. All passed at `d947dfaa`. Two had failed at `85c4f230`, because the script gave wrong flags.
It has not been kept. Each of the nine now has tests in this repository, which the table names and CI runs.

The machine was overloaded throughout, so the runs committed 100 to 1,000 batches a second. Their waits are
long, so they say nothing of how fast Kore recovers. They use no secured cluster, and none of Kore's libraries.

## The last runs

All sixteen passed at the first try, with 13,180,789 calls, 2,383,944 commits and 3,132 faults. `a06f38f0` has the last change to the server, and `b2c386c6` adds the fix of bug 532 to the libraries.
A *disaster* first loses writes on purpose, by `trust-disk` on an old disk or by `recover`, and the history after it must be faultless.

| code | seed | nodes | what | episodes | faults | calls | commits | result |
|---|--:|--:|---|--:|--:|--:|--:|---|
| `a06f38f0` | 3901 | 3 | `trust-disk` on an old disk, then 360 s | 54 | 193 | 730,316 | 137,463 | passed |
| `a06f38f0` | 3902 | 4 | `trust-disk` on an old disk, then 360 s | 49 | 208 | 865,624 | 148,813 | passed |
| `a06f38f0` | 3903 | 5 | `recover`, then 360 s | 50 | 209 | 912,192 | 139,657 | passed |
| `a06f38f0` | 3904 | 3 | `recover`, then 360 s | 45 | 184 | 745,246 | 144,511 | passed |
| `a06f38f0` | 3905 | 4 | 360 s | 50 | 191 | 946,354 | 175,421 | passed |
| `a06f38f0` | 3906 | 5 | 360 s, 32 partitions | 46 | 218 | 904,218 | 140,592 | passed |
| `a06f38f0` | 3907 | 3 | 360 s | 50 | 203 | 947,997 | 204,185 | passed |
| `a06f38f0` | 3908 | 4 | 360 s | 50 | 200 | 1,048,327 | 205,266 | passed |
| `a06f38f0` | 3909 | 5 | 360 s | 47 | 221 | 762,686 | 127,004 | passed |
| `a06f38f0` | 3910 | 3 | 360 s | 44 | 146 | 591,546 | 116,100 | passed |
| `a06f38f0` | 3911 | 4 | 360 s, 32 partitions | 41 | 192 | 649,240 | 109,643 | passed |
| `a06f38f0` | 3912 | 5 | 360 s, 5 replicas | 41 | 222 | 721,879 | 118,057 | passed |
| `b2c386c6` | 3913 | 3 | `trust-disk` on an old disk, then 360 s | 47 | 175 | 698,830 | 131,720 | passed |
| `b2c386c6` | 3914 | 4 | `recover`, then 360 s | 48 | 223 | 919,995 | 164,369 | passed |
| `b2c386c6` | 3915 | 5 | 360 s | 45 | 214 | 989,718 | 167,772 | passed |
| `b2c386c6` | 3916 | 3 | 360 s, 32 partitions | 40 | 133 | 746,621 | 153,371 | passed |

The three runs with `trust-disk` used a copy of the check that logs each change of a name, and syncs the directory after it frees a full disk. It differs in nothing else.

## Earlier runs

Most had 360 s of faults.

| code | seeds | runs | with a disaster | faults | calls | commits | what failed |
|---|---|--:|--:|--:|--:|--:|---|
| `1dfd4346` | 2701–2713 | 13 | 2 | 1,200 | 3,720,186 | 673,427 | **2709**: it missed 2 planted violations |
| `addaf180` | 2721, 2722 | 2 | 0 | 245 | 947,540 | 173,441 | none |
| `9ecfd73b` | 2724–2727 | 4 | 1 | 318 | 1,666,761 | 320,761 | none |
| `fcdac623` | 2731–2738 | 8 | 2 | 1,114 | 5,607,493 | 1,067,189 | **2737**: a lost table |
| `ce4878b7` | 2739, 2740 | 2 | 1 | 137 | 832,549 | 153,983 | none |
| `844fe5eb` | 2741–2743 | 3 | 1 |  |  |  | **2743**: a lost table |
| `00db6aa8` | 3701–3704 | 4 | 2 | 824 | 3,763,630 | 678,165 | none |
| `85c4f230` | 3711–3717, 3720 | 8 | 2 | 1,534 | 6,495,039 | 1,197,549 | **3715**: bug 300 |
| `00db6aa8`, `85c4f230` | 3801–3806, 3811–3816 | 12 | 12 | | | | **nine**: lost tables and drops |
| `d947dfaa` | 3721–3725, 3732 | 6 | 2 | 1,136 | 5,077,657 | 932,151 | **3721**: a lost drop |
| `576ff014` | 3727 | 1 | 0 | 22 | 134,209 | 26,402 | none |
| `e5e0061e` | 3807–3810, 3817–3824 | 12 | 4 | 2,281 | 15,584,446 | 2,978,169 | **3818**: bug 302 |
| `9b5a30b7` with 302's fix | 3818, 3825–3832 | 9 | 4 | 1,776 | 8,538,673 | 1,595,999 | **3826**: a signal from outside |
| `0a8a03bb` | 3833–3835 | 3 | 2 | 611 | 3,099,029 | 575,943 | none |
| `64c02adc` | 3841–3848 | 8 | 4 | 1,413 | 7,639,812 | 1,461,284 | **all**: the fix of 328 |
| `92eaa741` without 328's fix | 3841–3848 | 8 | 4 | 1,513 | 8,956,823 | 1,746,056 | none |
| `cc71c7fc` | 3871–3876 | 7 | 4 | 1,367 | 6,670,700 | 1,190,773 | **3871**: a lost table; **3875**: a disk that the check left full; **3875** again, with that mended: bug 470 |
| `1a4cf719` | 4211 | 1 | 0 | 144 | 1,172,286 | 224,642 | **4211**: the check miscounted a majority |
| `9ad2fe2e` | 3881–3891 | 11 | 6 | 1,943 | 10,565,904 | 1,910,223 | **3881, 3882**: a copy that the check had not synced |
| `ff0611e8` | 3891–3896 | 6 | 4 | 1,174 | 9,202,355 | 1,800,112 | none |

These runs each tried a build with one change, and most were made by its author or its reviewer:

| the change | seeds | result |
|---|---|---|
| the fixes of 470 and 471 | 4700, 4711 | passed |
| the fixes of 422 and 423, and then 422's undone | 4221, 4241 | passed |
| the last fixes of 331, 410 and 413 | 4141 | passed |
| the fixes of 425, 426, 521 and 522 | 4260, 5210 | passed |
| the fixes of 495 to 499, and 511 | 4950, 4961, 4962, 4971, 5111 | passed |
| the fixes of 530 and 531 | 5305 | passed |
| the fix of 540 | 5401 | passed |
| the fix of 552 | 5520 | passed |
| a copy of the check that upgrades from `b0ff177b`, for 90 s | 5501 | passed |
| a copy of the check with long stops of all machines, and clocks that are wrong by two hours | 5400, 5402 | **failed**: known issue 410 |

The two plants that run 2709 missed were no violations in so short a history. Run 2710 was longer, and caught all 66.

**Runs 5400 and 5402 showed [known issue 410](../bugs/bug-410-expiry-in-doubt.md), and nothing else.** The other runs stop all machines only briefly, so they never leave a stop in doubt for an operator.

**Run 3715 found bug 300.** After a spell of packet loss, one follower refused every fetch of two partitions for a minute, until the check gave up.
The status was healthy, and nothing was lost or wrong. A client kept a failed connection for good, and since bug 3's fix a follower needs that one before it serves a reader.
A script then showed it every time, and passes at `576ff014`, which has the fix.

**Run 3818 found bug 302.** In the final replay, one node gave no page of 53 stream partitions for a minute. Nothing was lost or wrong. The pages were more than the node keeps for
unread answers, so it closed the one connection that had asked for them, at every retry. A script then showed that every time on one idle node. With the fix, that script and the same seed pass.

**Runs 3841 to 3848 had a fix undone.** With [the fix of bug 328](../bugs/bug-328-stop-believed-too-soon.md), the expiry of a key that was put just after a power cut of all machines was too early, and then moved.
Without it, the same seeds pass.

**Run 3826 failed by a fault of the checker's.** A paused node ended with `SIGHUP`, just as the shell that had started the run ended. A paused `sleep` that was started in the same way
ended likewise, and nothing in Kore sends that signal. The run went on, and broke no other rule.

**Run 3875 failed by a fault of the checker's too.** It had filled some disks with a file, and deleted that without a sync. A power cut a second later brought the file back on two nodes.
Both said at their start that their disks were full, and had room again at the instant when the check next deleted the file. With a third node away, three partitions had no majority
with room until then. The status said so, and no other rule was broken. A copy of the check now syncs. That reads waited too is [bug 478](../bugs/bug-478-no-room-for-the-log.md).

Somebody who did not write that change has checked it. The check was wrong, and Kore was not: the broken rule asks for commits, which need a majority with room, and the check believed that it had made room.
On a bare ext4 file system, a file that is deleted without a sync does come back after the same kind of power cut. The change touches no rule, limit, seed or workload.
**But it is not quite as strict.** It syncs the whole file system, which also saves what Kore has left unsynced, so a power cut just after a full disk could no longer show a missing sync.
A sync of the file's directory alone is enough. In the same trial that kept the file away, and still lost another file's unsynced write. The runs before 3875 did not have the change.

**That seed then found bug 470.** Two nodes of four that had lost power stamped some events and TTLs by the time at which they had stopped. Retention deleted those events early.

**Run 4211 failed by a third fault of the checker's.** It cut off two nodes of four, and expected three partitions to go on. It counts the nodes that a partition is moving to, and not its voters.
Those partitions had begun to move 0.4 s before, so both nodes still voted in them. The two other nodes logged that there was no majority, and the moves ended 0.3 s after the cut did.
The fix of [bug 421](../bugs/bug-421-voter-discards-by-an-old-map.md) had not delayed them. In 100 simulated moves, the new voter came after the same 0.4 to 0.7 s with it and without it.

**Runs 3881 and 3882 failed by a fourth fault of the checker's.** When the sync after a full disk was narrowed to a directory, so by mistake was the sync of an old disk, which the check makes by copying files.
A power cut followed 21 s and 6 s after such a disk was put back. Both copies of the node's identity, which it had not rewritten, were then empty, and it refused to start, as it must. The runs gave up two minutes later, without the final replay by which a history is judged.
On a bare ext4 file system, the same steps leave an empty file if only the directory is synced, and a whole one if the file system is. That sync is now as it was before, which somebody who did not write the change has checked. The two seeds were not run again, and 3887 and 3888 took their place.

**Runs 2737, 2743 and 3721 met a loss that they cause on purpose.** Just after `trust-disk` on an old disk, a drop was told that its table was unknown, or a creation that it existed.
Twelve short runs, 3801 to 3806 at `00db6aa8` and 3811 to 3816 at `85c4f230`, used a copy of the check that has many more names and notes when each was made.
Nine of them failed in those ways. All 71 such drops were of names that were made while the surviving replica was away, which the
[guarantees](../../docs/restarts.md#trusting-a-disk-that-did-forget) say can be lost. All 123 drops of earlier names succeeded, though they ended after the loss.
Eight creations were also refused, each after a drop in those same seconds, and a few gets missed a table. So the rule is wrong for that mode.
The three long runs kept no such notes, and are explained only by their likeness to these. The `trust-disk` runs from 3807 on noted every change of a name. Only 3871 met such a loss, of a table that was made 0.8 s before the disk went back, while the surviving replica was away.

## The cases

**At `a06f38f0`, 99 of the 109 passed, 2 showed their bug, and 8 could not tell. All 9 changed copies passed.** The table below explains all but one of those ten.

That one is a case of bug 83, whose set-up failed. It stops one follower, fills the other's disk a second later, and expects one more put to commit. The script did not keep the answer.
A copy that prints it passed 30 runs of 30. Without that second, and with the number of earlier puts varied, the set-up failed in 11 runs of 36. Each time the full node could not write its log, so no majority had room.
The put's outcome was unknown, the status said why, and writes went on once there was room. Promise 86 allows that for a write, and [bug 478](../bugs/bug-478-no-room-for-the-log.md) is the same for reads. So that is the likely cause.

At `85c4f230`, and again at `e5e0061e`, 100 of the 109 passed unchanged, 2 showed their bug, and 7 could not tell. At `9b5a30b7` with 302's fix it was the same, but that one case of bug 2
could not tell either. Each changed copy below passes there, and fails at `b0ff177b`.

At `9ad2fe2e`, the 72 cases of accidents, recovery, storage, consensus and the earlier known issues ran again. 63 passed, the same 2 showed their bug, and the same 7 could not tell. All 9 changed copies passed.
Of the 37 cases of commits, clients and security, only five were finished there, and they passed.

| bug | what happened | what the copy does | judgement |
|--:|---|---|---|
| 31 | It still showed. The status no longer points to `recover`. | There is none. | Open. |
| 52 | It still showed, as DeleteRecords is refused on a compacted stream. | It follows the runbook's new step, which `b0ff177b` lacks. | Fixed by `kore stream trim`. Kafka refuses that request too. |
| 20, 37 | Three could not tell, because a lone seed takes no second node. | It restarts the seed with `--join-only` first. The emptied seed gets its first command line again. | Fixed. That refusal is needed, or one lost disk would found a second cluster. |
| 5 | Two could not tell, because they wait for a purge while a replica is away. | It goes on without the purge. | Fixed. That purge was the bug. |
| 22 | It could not tell, because `trust-disk --always off` fails while a node is away. | It starts that node until the command succeeds. | Fixed. That success was the bug. |
| 62 | It could not tell, because two nodes that stop cleanly and reboot wait for a dead third. | It runs `trust-disk`. | Fixed. The wait is the cost of bug 130's fix. |
| 2 | One crashed in one run of three, as it opened a segment that the node had just closed and renamed. | It lists the files again. | Fixed. That race is the script's. |

On a build with the last fix of 496, all 109 ran. Again 100 passed, 2 showed their bug and 7 could not tell, and all 9 changed copies passed.
An earlier run of the cases, at `00db6aa8`, lacked Kafka's clients, so it says less. At `1dfd4346`, those of 22 and 30 still showed their bugs, which were then fixed.

## The promises

"Broken" gives the open bugs, whether a case or the bug's own test shows them. "Narrowed" gives the bug whose fix made the documents promise less.
Files are in `cli/tests/cluster`.
Every known issue is in the table but 479. It passes the memory limit through no client's doing, and promise 88 is about clients.

A bug counts against promises 1 to 8, and against those that it breaks directly. It does not count again against each promise that rests on them.
So a write that is lost by 23, 180, 426 or 520 can also tear its batch (17), free its offset and its version (26, 37), or undo a group's commit (57).
Likewise, a chosen ID that ends early ends so by HTTP and the command too (72, 74). Promises 2 and 3 are broken only in this way, which follows from the loss and has no test of its own.

| | promise | verdict | checked by |
|--:|---|---|---|
| 1 | An acknowledged write is never lost while a majority survives. | **broken**: 23, 311, 426, 495, 520 | runs; cases 1, 5, 15, 18, 71 |
| 2 | A reader sees all of a batch or none. | **broken**: 23, 426, 520 | runs |
| 3 | Offsets only increase, with no gaps, and replays are identical. | **broken**: 23, 426, 520 | runs |
| 4 | Reads and compare-and-set are linearizable for each key. | **broken**: 23, 180, 426, 520 | runs; cases 18, 42 |
| 5 | No writes without a majority, and a retried ID applies once. | **broken**: 23, 162, 328, 331, 426, 520, 541 | runs; cases 54, 58 |
| 6 | A kill, pause, cut or restart never costs a right answer. | **broken**: 23, 162, 328, 331, 413, 495, 496, 541 | runs; cases 1, 59 |
| 7 | An old or empty disk catches up before it votes or answers. | **broken**: 23, 180, 426, 520 | runs; cases 3, 15, 18, 19 |
| 8 | What was confirmed as saved is never lost. | **broken**: 23, 180, 311, 426, 495, 520 | runs; cases 1, 4, 5, 6, 15, 18, 37, 38, 39, 41, 71 |
| 9 | Acknowledged writes survive a power cut of all nodes. | held | runs |
| 10 | Whatever was read or delivered is durable. | held | runs |
| 11 | A replica that has forgotten cannot undo history. | **broken**: 23, 426, 520 | runs; cases 15, 18, 19, 22 |
| 12 | Damage is never served, and nothing is invented. | held | runs; case 7 |
| 13 | Damage on a minority is repaired with no operator. | held | runs; cases 5, 10, 14 |
| 14 | Replicas that are damaged in different places repair each other. | held | runs (events only); the fault suite's `damaged-majority` |
| 15 | After `trust-disk` or `recover`, every partition serves, replicas agree and later writes are kept. | **broken**: 477, 500 | runs (both disasters); cases 37, 38, 40, 42, 47, 75; `trust_in_a_move.rs` in the simulator |
| 16 | `trust-disk` on sound disks loses nothing, and `recover` the least possible. | held | runs (`trust-disk` only); cases 39, 41, 46, 48, 53 |
| 17 | No status without its event, and no event without its status. | held | runs |
| 18 | Nothing of an aborted batch is ever visible. | held | runs |
| 19 | A failed condition voids the whole batch. | held | runs |
| 20 | Batches and reads are strictly serializable. | held | runs |
| 21 | Once one part of a batch is seen, later gets see the rest. | held | runs |
| 22 | An event's reader finds the batch's writes, and the other way round. | held | runs |
| 23 | Batches on one key have that key's order in a stream. | held | runs |
| 24 | An invalid request changes nothing, and one within the limits is accepted. | held | runs (no limit is tried); cases 69, 100; `bad_input.rs` |
| 25 | Offsets start at 0, and each page begins where the last ended. | held | runs |
| 26 | An offset holds one event and one timestamp, everywhere. | held | runs |
| 27 | An acknowledged event comes ahead of any sent later. | held | runs; case 56 |
| 28 | The end offset is linearizable. | held | runs |
| 29 | Folding the events gives the table. | held | runs |
| 30 | Replicas keep what retention asks for, and a dropped offset is an error. | **broken**: 495 | runs (by age only); case 1; `retention_by_bytes_keeps_the_limit_and_little_more_even_on_a_full_disk` |
| 31 | A tail resumes at exactly the next offset. | held | runs (not its speed); cases 2, 9, 73 |
| 32 | A read from a time gives the first event at or after it. | **broken**: 410, 496 | runs; case 3 |
| 33 | Keys and events are placed as documented. | held | runs |
| 34 | Gets and conditions are linearizable whatever the clocks say. | held | runs |
| 35 | A version has one successor. | held | runs |
| 36 | A failed condition reports what was really there. | held | runs |
| 37 | A key's versions only rise. | held | runs; case 42 |
| 38 | A counter is the sum of its adds, and keeps its bounds. | held | runs |
| 39 | A key lives for at least its TTL. | **broken**: 162, 328, 331, 541 | runs; cases 58, 59 |
| 40 | A key goes soon after its TTL. | **broken**: 162, 328, 331, 410, 413, 476 | runs (batches only, with 1.1 s of slack); cases 57, 62, 68 |
| 41 | Wrong wall clocks expire nothing and stop no write. | **broken**: 328, 331, 541 | runs; cases 6, 60 |
| 42 | After all machines reboot, keys and IDs last no less than they should. | **broken**: 541 | runs (short stops, right clocks); cases 58, 60 |
| 43 | A partition with no majority commits nothing. | **broken**: 426 | runs |
| 44 | A call returns by its deadline. | held | runs |
| 45 | A request ID applies at most once, by any route. | **broken**: 162, 328, 331, 541 | runs; cases 54, 58 |
| 46 | Every retry gets the first final outcome. | **broken**: 311, 551 | runs |
| 47 | "Aborted" is final, and "not attempted" is certain. | held | runs |
| 48 | An ID is remembered for its window or its time to keep. | **broken**: 162, 328, 331, 541, 590 | runs |
| 49 | One ID cannot serve two batches. | held | runs |
| 50 | `inspect` is linearizable, and a batch or its `cancel` wins. | held | runs; case 100 |
| 51 | Over gRPC, only a committed batch has the status OK. | held | runs |
| 52 | A change stream has each change once, in order. | held | runs; case 56 |
| 53 | A change stream's end covers every acknowledged batch. | held | runs |
| 54 | A timer fires once and not early, or is cancelled. | **broken**: 162, 328, 331, 413, 476, 541 | runs; cases 57, 68 |
| 55 | A scan gives each lasting key exactly once. | held | runs |
| 56 | An export is complete, and an import can be run again. | held | the script; `scans.rs`, which kills nodes during an export, and an import itself |
| 57 | A committed offset survives, and no member moves it back. | held | runs; case 79 |
| 58 | A group's members miss no event. | held | runs; case 73 |
| 59 | A partition has one owner in a generation. | held | runs; case 78 |
| 60 | An offset commits with the rest of its batch. | held | runs |
| 61 | Each event has its effects or its dead letter, once. | held | the script (replay only); `dead_letters.rs`, which kills nodes, members and replays |
| 62 | A group's lag comes to zero, and dead members are replaced. | held | runs (lag only); case 80; `groups.rs` |
| 63 | A group with members cannot be reset or deleted. | held | the script; `groups.rs` and `kafka/groups.rs`; `groups.rs` in the simulator |
| 64 | What a Kafka producer has had acknowledged is committed. | **broken**: 311 | runs; case 71 |
| 65 | An idempotent producer's records are appended once, in order. | **broken**: 311 | runs; case 75 |
| 66 | Kafka's and native consumers see the same events. | held | runs (franz-go, no null or empty fields); `an_event_comes_through_unchanged_in_every_version_and_at_every_replica` |
| 67 | Kafka's latest, earliest and timed offsets are exact. | **broken**: 410, 496 | runs |
| 68 | Kafka's groups keep 57, 58 and 62. | held | runs; case 79 |
| 69 | DeleteRecords is durable, and topic settings are honoured or refused. | held | runs (DeleteRecords only); cases 74, 89; `kafka/topics.rs`; `transactions_are_refused_at_every_step` |
| 70 | A compacted topic gives each key its latest value. | held | runs; case 5 |
| 71 | Kafka's clients work with their default settings. | held in those cases | cases 76, 77; `cargo xtask conformance` |
| 72 | HTTP's status tells the truth, and an `Idempotency-Key` applies once. | held | runs (status and retries); case 91 |
| 73 | An HTTP page or tail has no gaps. | held | runs; case 9 |
| 74 | The command's exit codes tell the truth. | held | the script; `commands.rs`; `the_command_says_that_an_outcome_is_unknown_and_how_to_learn_it` |
| 75 | The four libraries keep every required rule. | **broken**: 533 | only the repository's [conformance suite](../../sdk/README.md#the-conformance-suite) |
| 76 | Nothing reads or writes a name after its drop. | held | runs; case 3 |
| 77 | An acknowledged change to the map stays, and applies once. | **broken**: 533 | runs (not that maps are equal); case 74; `two_maps_of_one_version_do_not_stay_different` |
| 78 | A crashed coordinator or client leaves nothing stuck. | held | runs |
| 79 | A follower catches up in one pass under load, and every replica does once faults end. | **broken**: 422 | runs (at up to 1,000 batches a second); cases 2, 81, 85, 86 |
| 80 | Failover under a hot key is quick, and does not feed on retries. | held | runs (not its speed) |
| 81 | A partition with a healthy majority serves, whatever else is down. | **narrowed**: 23, 93, 426, 490 | runs; cases 83, 87, 88 |
| 82 | When an accident ends, so does the outage. | **broken**: 31, 422 | runs; cases 26, 30, 32, 35 |
| 83 | A node that restarts while another is down serves again. | **narrowed**: 15, 18, 130, 426 | runs; cases 28, 29 |
| 84 | Late volumes retire no needed member, and real disks are taken back. | **broken**: 31, 520 | runs; cases 20, 30, 31 |
| 85 | Of two live copies of a node, only one takes part. | held | runs (clones only); the fault suite's `swapped-addresses` |
| 86 | A full disk stops no node and no majority with room. | **broken**: 478, 593 | runs; cases 82, 83; the fault suite's `large-rewrites` |
| 87 | Overload is refused, and no batch starves. | held; run 3818 broke it until 302 was fixed | runs (a flood); case 65 |
| 88 | No client takes a node past its memory limit. | held in those cases | runs (no hostile client); cases 92, 96, 97; `memory.rs` |
| 89 | No input, fault or disk makes a node panic. | held | runs (faults only, no hostile input); cases 10, 40, 91, 98 |
| 90 | A slow node gives up its leaders. | held | the script (slow syncs only); `a_node_with_a_slow_disk_is_named_and_leads_nothing_until_it_is_well` |
| 91 | Nodes can be added, drained and removed under load. | **broken**: 422 | runs; cases 9, 49, 84 |
| 92 | A dead node's replicas are rebuilt, and a removed node cannot return. | held | runs (removal only); case 36; `membership.rs` |
| 93 | On SIGTERM a node transfers its leaders and exits with 0. | held | runs (exit code only); `a_rolling_restart_lets_no_error_reach_a_caller` |
| 94 | The status tells the truth, and gives no harmful advice. | held | runs; cases 30, 45, 70, 90; the script |
| 95 | A rolling upgrade or a rollback loses nothing. | **narrowed**: protocol 5 | `upgrades.rs`; run 5501; one run of [the audit](#the-repositorys-own-audit) |
| 96 | Kore works at Tollgate's size. | **broken**: the full load | not run again |
| 97 | A backup is the cluster at one instant. | held | runs; case 4 |
| 98 | A restore keeps the promises, and gives out no version again. | held | runs; cases 6, 13, 42 |
| 99 | A bad backup is refused, and the cluster serves during a backup. | **broken**: 591 | runs (not damaged backups); case 4; `a_damaged_or_incomplete_backup_is_refused` |
| 100 | A secured node needs TLS and a token on every port. | held | the script; `security/nodes.rs`, which also tries TLS 1.2 |
| 101 | Nobody gets more than their rights. | held | the script; `security/requests.rs`; the audit's intruder |
| 102 | Request IDs and producer IDs are private to their user. | held | the script (not producer IDs); `security/requests.rs`, `http/security.rs` and `kafka/security.rs` |
| 103 | A revoked right or token stops working. | held in those cases | case 93; `security/revocation.rs` |
| 104 | Quotas hold across a node's ports. | **broken**: 560 | cases 99, 102; `security/quotas.rs` |
| 105 | The audit log is complete, and certificates reload. | held in those tests | only `security/audit.rs`, `security/requests.rs`, `security/nodes.rs` and `a_reload_takes_a_sound_set_and_keeps_the_old_one_otherwise`. That an entry is synced was only read. |
| 106 | No web page can use the HTTP API from another origin. | held | the script (not the console); `mistakes_and_other_web_pages_are_refused_and_change_nothing`; `the_console_shows_hostile_keys_events_and_names_as_plain_text` |
| 107 | The documents' commands run as shown, and the tests pass. | held in those cases | case 20; `docs.rs`; `cargo xtask test` |

## What was narrowed

- **81.** A secured cluster whose control group has no quorum soon serves only root. A partition with no majority holds up batches
  on the keys of a committed batch that has an event there. After a reboot, a partition's only replica waits for the control group.
  While the control group is down, a list of names fails as unavailable. So does whatever must know all
  of a stream's partitions: a count, a fetch or a group's reset that names none, and opening a tail of them all, unless a library or HTTP starts it at the oldest events.
- **83.** A restart beside a dead node waits if the machine has lost its flush record, if the remaining peer has restarted and got
  ahead, or if the group's members have changed. A clean stop no longer spares it the first of these waits.
- **95.** The upgrade from `b0ff177b` cannot be rolling.

Some of the broken promises were narrowed too:

- **15.** After `trust-disk`, a group that is moving waits for most of its new replicas, or for `recover`.
- **40 and 54.** If nobody can say whether a key was put before a pause or a stop, or after it, requests for it wait and its timer is late (bugs 230, 237, 540 and 545).
- **42.** After all machines were off for over 30 s, an operator must accept the clocks, and keys that may have expired wait (bug 61).
- **45, 46 and 48.** To free a full node, an operator can give up chosen IDs, or the reads in their outcomes (bug 154).
- **86.** Near a limit, reads with a request ID and deletes with a chosen one are refused, since their outcomes take room.
- **91.** A lone seed takes no second node until it is restarted with `--join-only` (bug 20).

Each is the cost of a fix for a lost write, a wrong answer or a node that ran out of memory. None stands in place of a fix.
One such sentence was added, for a slow disk during `trust-disk`. It became [bug 216](../bugs/bug-216-trust-during-a-move-loses-later-writes.md), and was taken out with its fix.

## Checks that had been loosened

Before `b0ff177b`, some checks were loosened after they had failed.

| what was allowed | now |
|---|---|
| The simulator did not check the writes after `trust-disk` and `recover`. | It requires them to outlast a restart of all nodes. |
| Past a gap that the operator had deleted, it compared only the replicas' end offsets. | It compares their events from the highest start offset. |
| A timer could remain after a stop in doubt. | Every timer must fire. |
| After a reboot that no peer had measured, wrong clocks excused late expiry. | No clock excuses it. A row that was put while a stop was in doubt is judged by the true time of its put. |
| Neither the simulator nor the fault suite held gets to a TTL during faults. | Both do, as for batches. |
| `clean-stop-trap` allowed a node to be fenced once. | It allows none. |
| A client library's pause had no ceiling, and it could skip `inspect` and `scan`. | The ceiling is 5 s, and no case is skipped. |
| The dead letters' test bounds its failing events. | It still does. That hides only how fast the machine commits. |
| The guarantees gained a limit in seven commits, in place of a fix. | They became bugs 3, 7, 15, 23, 44, 61 and 111. What is left of them is in the known issues. |

Both also check the order of a key's adds in a change stream, and chosen IDs that expire during the run, with [one workload](../../crates/testing/timers/src/lib.rs).

## The repository's own audit

[The audit](audit-of-promises.md#the-requests-and-faults-behind-later-bugs) now has the requests and faults behind eleven of the fixed bugs, and lists what it still lacks.
It passed six runs at `85c4f230` and later, one of them secured and one with power cuts. Two more failed by faults of its own: its files were on two file systems,
and it gave a stream more partitions than the cluster had. At `cc71c7fc` it passed two short runs of its three newest faults, after one that did not start because its files were again on two file systems.

It also ran once through an upgrade. Five nodes began with `b0ff177b`, were all killed 19 times, had `cc71c7fc` from the third time on, and went to cluster version 3. None of its 2,795 batches broke a promise.
Its other streams showed bugs 3 and 71, as they do on `b0ff177b` alone. The cases that it printed were from before the upgrade, and the rest were not dated.
