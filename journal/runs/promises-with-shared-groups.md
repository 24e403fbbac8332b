# The promises with shared Raft groups, a tier and transactions

**No run lost, doubled or tore a write, but where it did so on purpose. One run found that a new disk could not join while the tier's directory was away.
Reading the rule for epochs found a way to lose an acknowledged write. Both are fixed. On the final code one run of six failed, because a key was deleted 6.8 s late. That is open.**

This repeats [the last check](promises-after-the-new-rules.md). Its two failing seeds, 4210 and 4205, now pass. The checker wrote none of Kore but those two fixes, which nobody else has reviewed.
No rule was tolerated. The machine's load was up to 550 on 32 cores, so the first runs had about half of the usual commits, and none says anything of speed. They use no secured cluster, and none of Kore's libraries.

## What the check now does

- **Transactions.** Eight franz-go producers commit, abort and are replaced. Each transaction is held to every rule for batches, and counts as sent only with its EndTxn. Kafka's group then uses KIP-848.
- **A tier.** Events go to a directory after 3 s, and readers ask for any offset. Two more episodes take the directory away, one of them while a disk forgets.
- **Narrower excuses.** A moving partition must serve if its old replicas and its new ones each have a majority, and must not if neither has. After a loss on purpose, a name's change may be refused only as its last change's loss explains.

## Every run

"New" means the tier, transactions and KIP-848. A run has 300 s of faults, unless it says otherwise.

| code | seed | partitions / groups | what | episodes | faults | calls | commits | result |
|---|--:|---|---|--:|--:|--:|--:|---|
| `3d02e13b` | 4210 | 8 / 8 | | 28 | 113 | 361,177 | 66,143 | passed |
| `3d02e13b` | 4205 | 8 / 8 | `recover`, then 120 s | 15 | 64 | 190,664 | 26,435 | passed |
| `3d02e13b` | 4300 | 12 / 5 | | 34 | 132 | 392,688 | 77,437 | passed |
| `3d02e13b` | 4301 | 8 / 3 | new, 40 s | 4 | 15 | 44,755 | 7,908 | failed by the check's own faults |
| `3d02e13b` | 4302 | 8 / 3 | new | 29 | 116 | 583,524 | 90,891 | passed |
| `3d02e13b` | 4303 | 8 / 8 | new | 28 | 111 | 501,300 | 97,634 | **failed: a node did not start** |
| `4b5bddbf` | 4310 | 12 / 4 | transactions and KIP-848 | 32 | 140 | 492,885 | 85,062 | passed |
| `4b5bddbf` | 4311 | 8 / 8 | | 33 | 136 | 581,017 | 89,628 | passed, with one `trust-disk` after a reboot beside a lost disk |
| `1899ccd3` | 4303 | 8 / 8 | new | 34 | 124 | 781,429 | 145,716 | passed, with two of those. It did not draw the failing case again. |
| `b6c4a741` | 4210 | 8 / 8 | | 34 | 132 | 741,513 | 153,035 | passed, with one of those |
| `b6c4a741` | 4205 | 8 / 8 | `recover`, then 120 s | 21 | 91 | 579,912 | 109,426 | passed |
| `b6c4a741` | 4320 | 12 / 5 | new | 30 | 118 | 1,292,111 | 196,544 | passed |
| `b6c4a741` | 4321 | 8 / 3 | new, 90 s of backups, power cuts and 4303's episode | 13 | 68 | 484,696 | 104,678 | passed |
| `b6c4a741` | 4322 | 12 / 5 | `trust-disk` on an old disk, then 90 s | 14 | 69 | 464,128 | 71,710 | **failed: a key was deleted late** |
| `b6c4a741` | 1 | 8 / 3 | 12 s, and then planted violations | 5 | 9 | 48,992 | 10,367 | passed, and caught all 66 |

`3d02e13b` has shared groups and the leaner client. `4b5bddbf` adds rounds and the leaner state machine. `b6c4a741` is the final code. No planted violation tests the two new rules for transactions.

Seed 4301 was the first trial of the new parts. It took an aborted transaction for a refused record. It also forbade a node to make the tier's missing directory again, which Kore does not promise.
The check now deletes such uploads when the directory returns, as a mount would hide them.

In seed 4303 a node with an empty disk took the missing directory for a typing error, though the manual says that nodes start without the store. It now does so only if its cluster has no tier.

## A key that is deleted late

In seed 4322 one replica of a group was stopped by a signal for 3 s, a second was off for 6.7 s, and the third lost its disk. After 22 s an operator trusted the second.
A batch that had been under way then put a key with a TTL of 3 s, in the group's first milliseconds of service. It was deleted 6.8 s after its expiry, on a cluster that had been healthy.
Nobody was shown it meanwhile, and the status said that keys were in doubt.

The delay is about as long as the machine was off, so this is probably the rule that delays deletions. But that is meant for keys from before a majority's reboot, and this one was stamped afterwards.
The cause is not established. The check is unchanged, and the run was not repeated.
A story has since [shown the same and found its cause](../delayed-deletions.md#a-put-that-was-only-prepared), which is fixed.

## The new promises

| promise | checked by | verdict |
|---|---|---|
| Partitions that share a group keep their own offsets, conditions, trims, scans and changes. | every run with fewer groups than partitions | Held. |
| A transaction's records all appear or none, once and in order, and end offsets cover them after EndTxn. | the runs with transactions | Held, for small ones. |
| Nobody sees an open or aborted transaction, and a replaced producer never commits. | the same | Held. |
| A KIP-848 group misses no event, and catches up. | the same | Held. |
| A tiered event keeps its offset and bytes, and is not deleted before it is stored. Backups have it. | the runs with a tier | Held. |
| Writes go on, and nodes start, without the store. | the same | Failed for a new disk, and is fixed. |
| Kills beside a lost disk need no operator. | every run | Held. |
| An original is not excused once its copy has taken part. | reading, and a new story in the simulator | Failed for [a resumed machine](../epoch-series.md#why-it-is-safe), and is fixed. |
| A shown expiry does not move through power cuts, and no key ends early. | every run | Held. |
| Only a key from before a reboot has its deletion delayed. | every run | **Fails** in seed 4322. |

Not checked here: offsets in transactions, large transactions and their limits, KIP-848's one owner, topic settings, stray keys, S3, old data and backups, and TypeScript's library.

One doubt stays. For up to 3 s after a directory store is unmounted, a node uploads to the bare mount point and sees its own objects there.
It could delete those events, if it keeps none for so long. 25 runs of a test that tries this lost nothing.

## The simulator

On `4b5bddbf`, 400 fresh seeds ran in each of ten modes. One failed: in `--snapshots --seed 91100216`, a reader finished no scan in a minute.
The simulator's two readers cut apart and ignore the rest that leaders ask for, so they kept spoiling each other. The server takes one cut at a time, and rests. The test is unchanged.

Reading the changes to time, complete disks and the probation that passes over a replacement found nothing.

## Changed tests

The checker read the removed assertions and limits of each commit, and ran few of those tests.

| change | verdict |
|---|---|
| Known issues 162, 650 and 651 lose their marks. Neither operator helps after kills. The full replica has its large puts again. | Stricter. |
| Two tests of complete disks expect service, and tests of transactions and topic settings expect success. | Forced by the features. |
| The groups' oracle skips refused partitions, and lets a KIP-848 owner use an old epoch. | As strict: it now checks who committed. |
| The fault suite's race for a key's placement still has eight keys. | **Weaker,** by its author's account: it no longer makes a stream the producers'. |
| CI's fault scenarios share groups. | As strict, but only a quarter of them still run with one partition to a group. |
| The simulator draws more partitions, rounds and a third group. | No check is looser, but a seed that once failed now tells another story. |
| The simulator gives up a hole beside a silent peer or a lost disk. | Its model changed, and no oracle. It still needs a peer whose retention has passed the hole. |
| A node that is replaced in a store's outage must be whole only afterwards. | Right: it cannot have seen the objects. |
| franz-go's driver sends EndTxn again, and Go's test sends a shed update again. | They need less availability, and check the same results. |
| A leader that lacks the time refuses as no leader, and the console has a tile for each group. Five tests of the old pacing went with it. | Forced by the changes, and as exact. |
| The tier's tests share groups, and leave unfinished uploads. | Stricter. One now kills its nodes before it takes the directory away, and two new ones take it from running nodes. |
| The test of a deletion on a closed connection shuts the socket down. | As strict: a node checks for a closed socket just before it deletes. That another process held the socket is not proved. |
