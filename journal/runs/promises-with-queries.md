# Do the promises hold with queries, held calls and detours?

**Every run on real processes passed. Eight simulated seeds failed: two now pass, and six still fail.** One of those may be a loss, and one a wrong answer.

## Real processes

Somebody who wrote none of the code numbered promises 271 to 278, and added a probe of filters, sums and look-ups. With live queries in its place, all three new rules fail, as they should.

On `4ad48282`, seeds 84011 to 84020 passed, 150 s each, with nothing tolerated. They made 4.37 million calls and 1.01 million commits through 740 faults, and judged 559 filters, 814 sums and 4,285 look-ups.
The probe uses only HTTP, tables of 16 rows, and a look-up's first page. It does not cover promises 275, 277 and 278, relays or rotation.

## The simulator

About 13,000 fresh seeds from 9,000,000 ran on two earlier builds, and 33,300 from 9,100,000 on `4ad48282`, in turn over 21 modes.

| seed | what happens | cause | to try |
|---|---|---|---|
| `--backups --promotions` 9124662 | With the first site lost, a promotion chooses an older restore point than the backup had reported. That would lose the writes between them. | Not found. The store's volume comes and goes meanwhile, so a listing may have been short. It fails on `f1bfa919` too. | Prove that the volume was there for each listing. |
| `--backups --indexed` 9117696 | The cluster never comes to rest, though its groups are on the right nodes. | Not found. Groups keep moving between shards. | |
| `--backups --indexed` 8703028 | A date is ahead by a pause. | [Bug 3003](../bugs/bug-3003-tied-votes-split-the-time.md), and a step to the wall clocks. | Fixed. |
| `--mixed` 9000320 | The same. With that fixed, no transaction commits. | The time stays split, by bug 3003. We did not trace the refusals. | Voters that all nodes share. |
| `--backups` 9014548 | A partition serves nothing, and `accept-clocks` at a node that was not paused does not help. | Bug 3003, after a pause of only 450 ms. A vote discards an older epoch's time beyond 1 s, but a tie begins at 100 ms. | Compare with `LEAP_MIN` there. |
| `--mixed` 9010531 | A recovery orders one rebuild about 90 times, and never ends. | From the trace: the plan counts the survivor as unusable while its fetched state awaits a checkpoint. | Wait for such a sole voter. |
| `--mixed` 9016879 | After a recovery, a relay's reader gets an event from a store that bears the old epoch's name. | Not settled. The check could not read that offset from the leader to compare. Both logs ended at the same offset, so the event may be shared, and deleted since. | Have the check remember what each epoch's leader held. |
| `--recovery` 9013937 | The simulator panics as it copies a disk. | It reads a broken sector in a header's padding, which Kore never reads. The history had passed. | Fixed: the copy gets the same broken sectors. The trace hash of 150 other seeds is unchanged. |

Those that still fail have no test of their own, and only those of bug 3003 have a row among the known issues. They stop before their final checks of the data.
