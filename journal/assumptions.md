# Why six assumptions stay

**An assumption stays only if a run that breaks it reads the same, to every node that must answer, as a run in which another promise dictates the answer. What Kore could prevent at a price is a known issue.**

[The guarantees](../docs/guarantees.md#assumptions) list the six, and a seventh that is [the site lease's](site-lease.md#what-it-assumes). Each argument below gives two runs. A node acts on its memory, its disk, its clocks and its messages, so it acts alike where those are alike.
All is for three replicas, and is argued unless it names a prototype or a test.

| Kore assumes that | why it cannot check | test |
|---|---|---|
| A majority's disks do not forget, and a sync is honest. | Old copies on all voters look like a power cut at the moment of the copies, after which the cluster must serve. | `a_learner_that_has_what_all_old_voters_lack_reports_it_and_can_be_recovered_from` |
| No machine is resumed from a snapshot of its memory without a sign. | Kore sees a resume by its peers, its clocks or `/dev/vmclock0`. With no sign, the node has the same memory, disk and messages as one that was only paused. | `a_resume_that_leaves_no_sign_loses_only_the_writes_since_its_snapshot` |
| An operator's `trust-disk`, `recover`, `init`, `standby forget`, `--site-is-stopped` or `--no-other-promoted` is true. | The nodes hear the same from a dead peer as from one that is cut off. | the fault scenarios `trust-disk` and `lost-majority` |
| Most wall clocks are right when the cluster is founded, and the monotonic clocks do not run fast on most of the machines. | There is no other source of time. | `one_fast_clock_of_three_ends_no_key_early` |
| Clocks that are called synchronised, or are accepted, were right at both ends of a stop. | A weekend with right clocks reads the same as a second with fast ones. | `no_request_id_ends_early_even_if_every_kernel_lies` |
| No majority of a partition's machines is paused with all its clocks. | Those machines see the same as running ones whose peers have failed. | `a_pause_of_all_machines_prolongs_a_key_by_no_more_than_the_pause`, `commit_time_is_early_by_no_more_than_a_pause_of_leader_and_follower` |
| A first site's monotonic clocks lose under a tenth against that of `promote`, and no running standby's directory is copied. | The sites share no clock, and a copy has the original's token. | `a_site_outlasts_its_store_and_serves_nothing_once_its_standby_is_promoted` |

## A majority's disks do not forget

1. All three disks are copied. A write commits. The power goes, and the copies are put back.
2. The power goes at the moment of the copies.

In the second run the cluster must serve with no operator, so in the first it serves without the write. If only two disks go back, the third may have missed the write, and the runs are alike again.
A sync that lies is the same case. Other nodes or clients could hold log positions, and so report some such losses. They lack the data, and a cluster of three has no other node.

## No machine is resumed without a sign

C is cut off in both runs.

1. A's memory is saved. A and B commit a write, and B dies. A is resumed, with its clocks moved on, and meets C.
2. A is paused at that moment for as long, and B dies. A wakes, and meets C.

A and C must serve in the second run, as a sound majority. Kore gives that up where a clock, a peer or the hypervisor shows over about 5 s of lost time: see [bug 23](bugs/bug-023-resumed-machine.md).
Any such bound leaves the shorter resumes, and with no bound every delay of a thread would count. A write that waits for all three replicas survives, but then one dead node stops all writes.
A sign that a restart wipes out is [bug 1611](bugs/bug-1611-restart-hides-a-resume.md).

## An operator's word is true

1. The other replicas are cut off, and have later writes.
2. They are destroyed.

`trust-disk` and `recover` exist so that the second run can go on. A node that refused them in the first would refuse them in both.

For `init`, the runs are three seeds whose volumes are not mounted, and three new machines with the same settings. Only something off the volume tells them apart. `--cluster-id` is that, and
[refuses `init`](bugs/bug-1109-init-founds-a-second-cluster.md). Kore cannot write it there itself, since a container keeps nothing but its volume. Nor can it require the flag: a new cluster's settings would have it too, and `init` must work there.
No shipped file runs `init` by itself.

## Clocks are right at founding, and do not run fast

A cluster that is founded with wrong clocks reads the same as one that is founded at that time. If all monotonic clocks run fast, it reads the same as one with slower hardware.

Fast clocks on a minority of the cluster are no part of it: see [bug 3104](bugs/bug-3104-fast-minority.md). Of two nodes that hear only each other, one that is fast reads the same as one whose peer is paused again and again, which is [bug 4100](bugs/bug-4100-fast-clock-wins-a-tie.md). One clock that jumps forward is [bug 3151](bugs/bug-3151-leaders-monotonic-clock-jumps.md).

Synchronised wall clocks are no second source. On Linux the wall clock *is* the monotonic clock plus an offset, and NTP corrects the rate of both. So a machine that is truly synchronised has no fast monotonic clock, and keeps the assumption already.
On any other, the two clocks differ only by steps. To age by the slower of them would stop all expiry for an hour when the wall clocks are stepped back by an hour, and a key must go soon after its TTL even if every wall clock jumps.

## Synchronised clocks were right at both ends of a stop

1. All machines are off for a second, and NTP then tells them that a weekend has passed.
2. They are off for a weekend.

A key had a day left. In the second run Kore promises that it is gone, and that its timer fires, with no operator. So it is gone in the first.

| lead | why it is no fix |
|---|---|
| Hide the key, and delete it only by measured time. | If a hidden key reads as absent, it has ended early: another caller takes the lease. If requests wait, then after every real weekend the key, each scan of its table and its timer wait for a day. A prototype did that, and failed `a_weekend_ages_keys_with_no_operator`. |
| Ask an operator after a long stop. | It only bounds the error, and the operator's word is the other half of this assumption. It also breaks the promise that such a stop is believed however long it is. |

Events and request IDs need no such belief, because keeping them longer gives no wrong answer.

## No majority is paused with all its clocks

1. Two replicas are paused for a minute, with their clocks. A get arrives as they wake, before any other node's message.
2. Nothing is paused, the other nodes fail, and the get arrives at once.

In the second run they must show the key, since a healthy majority serves whatever has become of the others. [Bug 162](bugs/bug-162-paused-majority.md#dates-on-reads-were-tried) tried the client's clock, which plain gRPC, HTTP and Kafka do not send.
If all machines are paused and their wall clocks are then put right, that reads as a jump of every wall clock, which must expire nothing.

## What left the table

| case | now |
|---|---|
| Clocks run fast on a minority that shares its partitions. | [Bug 3104](bugs/bug-3104-fast-minority.md). |
| Clocks come back behind. | [Bug 1610](bugs/bug-1610-clocks-come-back-behind.md). New boot IDs show that there was a stop. |
| A reader needs the date of an event from a doubt. | [Bug 2603](bugs/bug-2603-events-of-a-doubt-are-dated-early.md). |
| A chosen ID is sent after its time. | It is too old: see [first-send](first-send.md). |
| One clock jumps while the other machines reboot. | Nothing is served: see [bug 9406](bugs/bug-9406-lone-clock-jumps.md). |
| A first site is paused, and some clock shows it. | Its lease ends: see [bug 9402](bugs/bug-9402-paused-site-outlives-its-lease.md). |
| An image of the nodes' memory runs on their tier. | [Bug 2210](bugs/bug-2210-image-of-memory-deletes-objects.md). |

## An independent review

The question was whether no fix is possible within three replicas and Kore's clocks. A fix that breaks another promise counts as none, and one that only has a price counts as possible.

| case | verdict | why |
|---|---|---|
| A1: disks do not forget | Agreed. | No copy of the write is left, or its holder cannot be waited for. |
| A2: no resume without a sign | Agreed. | Quorums of two in three overlap in one node, and that one has forgotten. |
| A3: an operator's word | Agreed. | Dead peers read as cut-off ones, and missing volumes as new ones. `--cluster-id` protects only those who set it. |
| A5: clocks at founding, and fast clocks | Agreed for founding, and for a partition whose majority is fast. **Not agreed for the other partitions.** | See below. |
| A6: clocks across a stop | Agreed. | It rests on the promise that a synchronised stop is believed however long it is. Without that, waiting would prevent the early end. |
| A7: no paused majority | Agreed. | The two must answer with no other clock. |
| [1112](bugs/bug-1112-export-copies-an-early-expiry.md) | Agreed. | It reads as an ordinary reboot, after which expiry times must stay and exports must work. |
| [1113](bugs/bug-1113-rolling-restart-ends-scans.md) | **Not agreed.** | Its entry shows a price. A replica could save or copy the old rows within a budget, and drop them only when room is short. It gives no wrong answer. |
| [1610](bugs/bug-1610-clocks-come-back-behind.md) | Agreed for IDs. **Not agreed for keys.** | The rule that was tried prevents the wrong answer. Its price is that keys with a TTL wait for `accept-clocks`, which the manual already asks for after every such stop. |
| [1611](bugs/bug-1611-restart-hides-a-resume.md) | Agreed. | It reads as a restart beside a dead node, which must serve. |
| [1612](bugs/bug-1612-pause-under-a-tenth-of-a-second.md) | **Not shown.** | The stamp must be the same, but the deletion need not be. The two know that the third is silent, so a wait of 100 ms could cover only the keys that were confirmed without it. It has since been fixed. |
| [1613](bugs/bug-1613-deleted-late-after-a-reboot.md) | Agreed. | Late is the safe side of two runs that read the same. |
| [2603](bugs/bug-2603-events-of-a-doubt-are-dated-early.md) | Agreed. | Writes go on, a date never changes, and no clock is believed. |

**Fast clocks on real processes.** Seven nodes had three partitions, and the clocks of three nodes ran 2% fast. All 24 keys with a TTL of 40 s ended early, by 0.25 to 0.77 s, in each of three runs. With no fast clock, none did.
The run that recorded the placement had a partition with *no* fast replica, and its status was healthy. A partition whose majority has right clocks could hold such a key in doubt until its own clocks had measured the TTL. That is right in both runs of the argument above, and costs a late deletion in the second.
That part became [bug 3104](bugs/bug-3104-fast-minority.md).

**Brief pauses on real processes.** One of three nodes was stopped with its clocks for 85 ms, nine times, and 45 keys were put as it woke. Before the fix of bug 1612, 13 ended early, by up to 73 ms. With it none did, even if that node was then stopped until they had expired.
