# The promises after the new apply path, reused files, bundles and the standby

**No run lost, doubled or tore a batch, but where it did so on purpose. One found that a restore point with Kafka bundles could not be restored, and one that a fenced cluster
went on firing timers. Both are fixed. All six runs of the last code passed.**

This repeats [the last check](promises-with-shared-groups.md). The checker wrote none of Kore but [three fixes to the pacer of repeats](../retry-storm.md#what-a-review-changed), which nobody else has reviewed.
No rule was tolerated. The machine's load was up to 220 on 32 cores, so no run says anything of speed. The runs use no secured cluster, and Kore's Rust client only in the command and in nodes that forward.

## What the check now does

- **Heavy.** Five Kafka producers send record batches of over 8 KiB, one with each codec. Large overwrites and a small log make nodes reuse their checkpoint files, about 100 in a run of 200 s.
  Scans are merged, in both directions. One episode puts the main stream over its quota, and one cuts all power as soon as a checkpoint's draft appears. A restore draws its number of Raft groups, and must equal `kore backup export`.
- **Ordered.** Both tables are ordered.
- **Follow.** `kore backup follow` runs throughout, and is killed now and then. Three of its points are restored and checked.
- **Standby.** The run ends with a promotion under load, and a power cut of the fenced cluster. The final state is read from the standby, and held to all that the first cluster answered.

The episode that damages every replica's events could no longer find them in compressed segments. It now picks places by position, in segments of over 1 MiB.

## Every run

"Kafka" means transactions and KIP-848. The seconds are those of faults.

| code | seed | partitions / groups | what | seconds | episodes | faults | calls | commits | result |
|---|--:|---|---|--:|--:|--:|--:|--:|---|
| `132dff2e` | 5101 | 8 / 8 | | 240 | 32 | 112 | 509,370 | 115,003 | passed |
| `132dff2e` | 5102 | 12 / 5 | tier, Kafka | 240 | 30 | 124 | 687,784 | 134,542 | passed |
| `132dff2e` | 5103 | 8 / 3 | heavy, ordered, Kafka, chosen episodes | 60 | 7 | 23 | 125,575 | 33,150 | passed |
| `132dff2e` | 5104 | 8 / 8 | heavy, follow, Kafka | 200 | 22 | 67 | 380,451 | 111,495 | **failed: two restores panicked** |
| `132dff2e` | 5105 | 12 / 5 | heavy, ordered, tier, Kafka | 200 | 13 | 46 | 387,848 | 93,115 | passed |
| `132dff2e` | 5107 | 8 / 8 | heavy, chosen episodes | 70 | 1 | 3 | 411,655 | 11,543 | failed, because its binary was deleted meanwhile |
| `0a410ecb` | 5106 | 8 / 3 | heavy, follow, standby, Kafka | 100 | 13 | 64 | 310,814 | 70,660 | failed by the check's own faults |
| `0a410ecb` | 5104 | 8 / 8 | heavy, follow, Kafka | 200 | 22 | 66 | 399,646 | 122,074 | passed |
| `0a410ecb` | 5107 | 8 / 8 | heavy, chosen episodes | 70 | 14 | 42 | 139,517 | 44,563 | passed |
| `0a410ecb` | 5108 | 12 / 5 | heavy, after `trust-disk` | 90 | 9 | 51 | 161,049 | 42,173 | passed |
| `0a410ecb` | 5106 | 8 / 3 | heavy, follow, standby, Kafka | 100 | 10 | 48 | 183,820 | 46,822 | **failed: a fenced cluster fired a timer** |
| `0a410ecb` | 5109 | 8 / 3 | heavy, ordered, Kafka, chosen episodes | 20 | 6 | 8 | 103,011 | 26,044 | passed, and caught all 66 planted violations |
| `0a410ecb` | 5112 | 8 / 8 | heavy, ordered, Kafka | 200 | 17 | 64 | 697,220 | 171,578 | passed |
| `837c0957` | 5114 | 8 / 8 | after `recover` | 90 | 12 | 37 | 430,353 | 85,345 | passed |
| `0a410ecb` | 5110 | 8 / 8 | a control, whose disks lie | 3 | 1 | 3 | 121,748 | 1,273 | failed, as it must |
| `837c0957` | 5115 | 12 / 5 | heavy, chosen episodes | 120 | 18 | 96 | 498,033 | 129,535 | passed |
| `837c0957` | 5113 | 8 / 3 | heavy, tier, Kafka | 240 | 22 | 85 | 660,733 | 177,026 | passed, with `trust-disk` after a reboot beside a lost disk |
| between | 5106 | 8 / 3 | heavy, follow, standby, Kafka | 100 | 12 | 54 | 284,861 | 66,506 | passed |
| between | 5120 | 8 / 8 | | 300 | 33 | 155 | 644,696 | 126,596 | passed |
| between | 5121 | 12 / 5 | heavy, ordered, follow, Kafka | 200 | 23 | 97 | 696,939 | 179,851 | passed |
| `363f1888` | 5122 | 8 / 3 | heavy, tier, Kafka | 150 | 17 | 62 | 511,596 | 141,889 | passed |
| `3ae97ece` | 5123 | 8 / 8 | heavy, ordered, Kafka | 240 | 31 | 163 | 719,198 | 183,296 | passed |
| `3ae97ece` | 5124 | 12 / 5 | heavy, follow, standby, Kafka | 100 | 15 | 65 | 389,781 | 84,174 | passed |
| `3ae97ece` | 5125 | 8 / 3 | heavy, Kafka, chosen episodes | 70 | 16 | 44 | 484,542 | 137,616 | passed |
| `3ae97ece` | 4322 | 12 / 5 | after `trust-disk` | 90 | 15 | 68 | 426,818 | 74,908 | passed |
| `3ae97ece` | 5126 | 12 / 5 | heavy, tier, Kafka | 200 | 27 | 113 | 849,404 | 186,631 | passed |
| `3ae97ece` | 5127 | 24 / 12 | ten nodes, heavy, Kafka | 150 | 20 | 115 | 868,625 | 144,618 | passed |

"Between" is `1329ae11` with the two lines of `ab5e8a0c`. `3ae97ece` is the last code that was checked. Seed 5107's chosen episode is the power cut beside a draft, which its second run made 14 times.
No planted violation tests the new rules for quotas, exports and the order of scans.

## What failed

**A restore point with bundles.** A restore stored the events that the entries since the base published, but not those of bundles. It then panicked at the holes, so it made no cluster that lacked them.
`a5e3a190` had fixed that by the time the run ended.

**A timer on both sites.** The fence stopped batches, and rows went on expiring. A tail of the fenced cluster's change stream was given an event at an offset where the standby had another.
A consumer with effects outside Kore would have acted on that timer twice. Since `ab5e8a0c` a fenced group expires no row.

**The standby's first trial** failed by the check's own rules. It took the fence's refusals for wrong ones, and did not know that a failed question over HTTP has the outcome `unknown`. The manual says both.
The check now allows the fence's refusal only once a promotion has been asked for. That trial also refused the retry of a committed batch, which `b20d1066` fixed.

## The new promises

| promise | checked by | verdict |
|---|---|---|
| Gets, conditions, order and TTLs hold on the new apply path, with overlapping rounds and commands that overtake. | every run | Held. |
| A power cut loses nothing, and brings back no old row, with reused files and direct writes. | the heavy runs | Held. Nothing forged a frame, and no sector was torn. |
| Every reader gets the same events, whether or not they are stored compressed. | every run | Held. |
| A large record batch commits whole, once and in order, with each codec. | the heavy runs | Held. |
| A batch for a full stream does nothing, and the retry of a committed one is not refused. | the quota's episode | Held. |
| A merged or reversed scan gives each row once, in order and fresh. | the heavy runs | Held, for live scans with no bounds. |
| A restore to another number of groups keeps rows, versions, offsets and request IDs. An export has the same rows. | the heavy runs with a backup | Held. |
| A restore point is one instant, with all that was acknowledged before its time. | the runs that follow | Failed with bundles, and is fixed. |
| A promoted standby has every batch that was ever acknowledged. | the runs with a standby | Held. |
| A fenced cluster commits nothing more, even after a power cut. | the same | Held for batches. Failed for timers, and is fixed. |
| No call waits for another's repeats, and a full stream's error names it. | reading, and unit tests | Failed, and is fixed. Repeats on one client still compete with each other. |

Only one run had ten nodes, which is enough for peers to hold envelopes and use two lanes. The rest had three to five.

Not checked here: pinned shards; a lost site and a cancelled promotion; pruning; a quota's overshoot and its default;
the limit of a transaction; the return of spare files; S3; old data; and the libraries under load. The key that was deleted late in the last check was not seen again, and stays open.

## Changed tests

The checker read the changed lines of existing tests from `f7323e55` to `3ae97ece`, and ran few of those tests.

| change | verdict |
|---|---|
| The fixed runs with backups grew from 160 to 208, under the same bound. | Weaker: it allowed 1.39 backups a run in place of 1.81. `4502bdd6` restored that. |
| The simulator's operator attends to a replacement that commits late. | It needs an operator in one more case, which the manual has. No oracle changed. |
| A peer that reboots beside a wiped disk gets `trust-disk`, in the story of full followers. | The same. |
| The story at a disk limit waits for a slow catch-up. | **Looser** by about two seconds at the slow rate, where the old limit could not be met. It has six seeds or more in place of one. |
| The tier's oracle excuses an object that the store itself dropped, once every replica has deleted its first event. | **Slightly weaker.** Nothing could make that object again. `932cc7b4` narrowed a wider excuse. |
| The tier's unit tests, two of forged record batches and eight set-ups of real processes run uncompressed. | Their checks are the same, but they **no longer test the default.** |
| The simulator's random runs always reuse checkpoint files. | A node that does not, above 60% of its disk, is left to stories and storage's tests. |
| The scrub's test damages the first record batch, and a full stream's test writes noise. | Forced by compression, and as strict. |
| A leadership transfer's test passes over refused copies. | As strict: it still needs a final answer within the same limit. |
| Nine tests of the thread scaler and of neighbours went with their code. Those of cores, threads, pacing and gateways follow the new rules. | Forced by the changes. |
| The lists' text and JSON, a backup's right, and a restore to other groups. | Forced by the features, and as exact. |
| The decoder's comparison with postcard moved. Checkpoint, scan, backup and fuzz tests draw more. | Stricter. |

### Fewer backups under faults

A simulated run completed 2.25 ± 0.16 backups at `996bb292`, over 156 seeds. With the new apply path it completed 2.02 ± 0.08, over 549, and 1.85 over the first 247 of those. So the fall is small, and these samples do not prove it.
Retries for a missing leader (8.1 and 8.2 a run) and a slow one (0.49 and 0.47) had not changed. Cuts that were taken again for a changed name rose from 0.10 to 0.58, as a created or altered stream now spoils a cut on purpose.
That is the likely cause, but it was not tested by itself. Nothing pointed to a fault.
