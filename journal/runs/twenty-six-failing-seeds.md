# The 26 seeds that failed on `5e9d2a8b`

**Of 100,000 fresh seeds, 26 failed. Twenty-three had one of nine causes in the product, and three were faults of the simulator. None lost or doubled a batch.**

Each was replayed on that commit, with added traces of the nodes' clocks, the leaders' leaps and the readers' cuts. The seeds replay on no later commit.

## Faults of the product

Each entry names its scripted test.

| seeds | what happened | cause |
|---|---|---|
| `--tier` 81106051 | A key was gone early. | All machines were paused for 0.54 s, and lost power 86 ms after they woke. [Bug 1600](../bugs/bug-1600-short-pause-before-a-power-cut.md). |
| `--tier` 81105321, `--transactions` 81207242 | A key was shown 1.9 s and 1.2 s late. | The only machine that had not rebooted was paused before the others heard it. [Bug 1603](../bugs/bug-1603-lone-paused-clock.md). |
| `--timers` 81011436, `--timers --doubt` 81403092 | A timer moved by 1.3 s and 1.4 s. | Its leader was paused, and came back to another quorum. [Bug 1601](../bugs/bug-1601-one-pause-moves-a-timer.md). |
| `--timers` 81002814, 81011526 | A timer moved by 1.2 s and 7.7 s. | A lone node was killed before its logs' first confirmation. [Bug 1815](../bugs/bug-1815-timer-moved-after-founding.md). |
| `--backups` 81601355, with `--follow` 81700083 and 81700119, with `--switch` 81800009, 81801173 and 81802154 | A stop stayed in doubt, with perfect clocks. | In each, a founder began its time from a minority of the clocks, and power was cut in the first second. [Bug 1814](../bugs/bug-1814-doubt-after-founding.md). |
| `--snapshots` 81500153, 81500989, 81501673, 81502699, 81503032, 81503688, 81504462 | A reader finished no scan in a minute. | Nearly all its cuts met a resting leader. [Bug 1604](../bugs/bug-1604-cuts-keep-leaders-resting.md). |
| `--timers` 81001955 | A partition refused writes, though its majority had room. | The control group's only voter could not commit that the other two were back. [Bug 1812](../bugs/bug-1812-returned-node-counts-as-silent.md). |
| `--tier` 81100872 | A lone replica had a hole for good. | It skipped 103 deleted events, its move ended, and it was killed 1.4 s later, before it had saved that. Skipped events must count as missing until then: `skipped_events_count_as_missing_until_the_start_offset_is_saved`. |
| `--backups --switch` 81801412 | The control group stayed down. | A node reported the end of its probation while its disk was full. [Bug 1605](../bugs/bug-1605-proven-before-it-is-saved.md). |

## Faults of the simulator

| seed | why the simulator was wrong | now |
|---|---|---|
| `--timers --doubt` 81401924 | The key that was "2.3 s late" was read 53 microseconds after its put. Its date lacked a stop of 2.27 s that was in doubt, which the oracle allows. But the oracle heard of a doubt only at a node's next report, and this node's system worker was stalled until after the judgement. | A doubt that is a node's last word lasts until the judgement. `a_key_that_is_put_in_a_doubt_is_judged_by_it_while_any_worker_is_stalled` |
| `--bundles` 81903771 | The nemesis took C for repaired at 6.52 s, though A knew C's clone and fenced it at 6.58 s. It then cloned A. Two disks of three had forgotten, which is outside the promise, and the groups rightly waited. | A host that a peer is about to fence is not repaired. `an_original_counts_as_fenced_before_it_has_met_a_peer_that_knew_its_clone` |
| `--tier` 81106452 | A store that was healed still stalled 4% of its requests and answers, for up to 4 s. The leader was uploading in order until the 30 s ran out, and had made 40 uploads. | A healed store does not stall, and the limit stays. With only that change, the seed passes on its commit. |

## The oracle's excuses

- A key could end early by a pause just before a power cut. That was bug 1600, and the excuse is gone.
- Under wrong clocks, any earlier doubt prolonged a generated ID's window. Now only a doubt since the ID's creation does.
- `a_participant_that_wakes_votes_on_no_key_that_expired_in_its_pause` has its pause of 30 s again, beside that of 2 s.

## Fresh seeds since

6,200 seeds from 91000000 on passed, in chunks of 100, over every mode but `--promotions`. The first 1,500 lacked the fix of bug 1610.
At the old rate, about two of them would have failed, so this is weak evidence. A sweep of 100,000 has yet to be run.

## Not explained

`--transactions` 1258 once left a batch stuck at "too old". It passes on the parent of `312ef5d0`, the commit that guessed at its cause, so that guess is still unproved.

`--mixed` 310000541 reported lost events after `recover`, on `ccc60db2` with only the fix of bug 3100. The one survivor had fetched a peer's snapshot and its events, and was killed before it saved the checkpoint.
`recover` went on from its older checkpoint, and dropped those events. The oracle seems wrong to require them, since they would be parts of batches without their rows. It is unchanged, and that awaits a second reader.
