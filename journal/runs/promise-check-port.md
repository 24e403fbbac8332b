# Porting the promise check to the new rules

**The [promise check](check-of-promises.md) now plays the operator where Kore needs one, and its nodes trust their clocks. Its rules are as strict as before, but for two false alarms.**
The check is not in this repository, so this page describes the change in words. [The runs](promises-after-the-new-rules.md) have their own page.

| Kore's change | what the check now does |
|---|---|
| An empty directory waits for `kore cluster replace`. | It gives that order for a disk that is gone, until it succeeds once for that process. It gives none for a volume that is only late. |
| A reboot beside a lost disk may wait. | If a disk is still not replaced 15 s after the faults end, and another machine has rebooted, it runs `trust-disk --all`. A wait with no reboot is a violation. |
| A replaced disk never returns. | It requires the node to exit, and then replaces the disk. |
| A stop of all machines counts by itself if the clocks are synchronised. | Every node has `--trust-clock`, also while its clock is wrong. No stop excuses a late key or request ID. |
| Over HTTP, a cancelled chosen ID is too old unless the caller says when it was first sent. | It sends the time at which the run began, and still takes "too old" for a violation. |
| Torn batches are a fault until they are cleared. | It clears them only after a loss that it has ordered, and before the history that it judges begins. |
| A node refuses a founding flag that its cluster does not have. | It starts a restored cluster with the restored number of replicas. |

## What the review of the port tightened

The first port was read by a checker who wrote none of Kore. It was looser than the new rules force in three ways.

- It ran `trust-disk` after any restart beside a lost disk, and not only after a reboot.
- It repeated `replace` until the node was ready, which could have hidden an order that was accepted and then lost.
- It kept an old excuse: after a stop of over 20 s, no key or ID counted as late for the rest of the run. The operator's 15 s would have brought that on more often.

## Two false alarms that are mended

A run may begin by losing writes on purpose. If those include the creation of a stream, its drop is rightly refused. That refusal is now excused,
but only after the operator's order, and only for a name that was changed while the loss was being prepared.

A partition may begin to move just before most nodes are taken away, and then needs a majority of its old replicas too. The check counted only the new ones.
It now requires such a partition to serve if only a minority's worth of all those nodes is away, and otherwise requires nothing of it.

## What the port no longer covers

No run has clocks that are not synchronised. The fault suite's nodes have `--trust-clock` too, so a stop in doubt is not tested under load on real processes.
