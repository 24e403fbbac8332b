# After an upgrade, a copy of very well compressed events counts too much

**A limit no longer adds an estimated size to the exact ones, and the leader settles an earlier release's sizes by asking every replica.**

- **Found by** the fix of [bug 3350](bug-3350-unpacked-copy-leads-after-an-upgrade.md).
- **How it showed.** kcat wrote 64 events with zstd, which took 3.6 MB. Release 0.2.0 replaced two disks, whose copies took 9.4 MB. One of those led after the upgrade.
  Then 3.2 MB were written, and 24 of the events were deleted, though the limit was 8.6 MB. With the fix none was, with the third node up or down. After 2.9 MB more, the limit applied.
- **Cause.** A copy does not show what its events first took, and the leader treated its estimate as exact.
- **Fix.** Each logged range says whether it is an estimate. A limit compares the sum of the estimates and the sum of the exact sizes with itself, each alone. The estimates were scaled to fit it,
  so those events go only when later ones fill the limit, or when it is lowered. That also holds for a restored backup of an earlier release, and for events that were copied before they were measured.
  After an upgrade, the leader then asks every other replica what those events take there. It logs the least from each offset on, which is what the earlier release went by on its best replica. Those sizes are exact, unless [no replica has the originals](bug-5500-no-replica-has-the-originals.md).
- **What else was tried.** Compressing the copy harder was rejected without a trial, since a sample bounds nothing. The first rule alone would have doubled the disk of every limited stream after every upgrade.
- **Cost.** While a size is an estimate, a stream can keep up to twice its limit. After an upgrade that lasts until every replica has answered. After a restore of an earlier release's backup, it lasts until those events go.
  What is kept only in doubt counts towards no quota. A range takes one more byte in the log, and nodes have one more request. [Bug 5100](bug-5100-lower-limit-goes-by-an-estimate.md) is left.
- **Test.** `events_that_their_producer_compressed_best_stay_though_a_copy_leads_after_the_upgrade`. The estimates and their other tests [have since gone](../logged-sizes.md#the-estimates-and-why-they-went).
- **A lead that was no bug.** If an extent that the estimate samples is damaged, its segment becomes a hole and counts as nothing. `a_damaged_extent_of_a_copy_counts_as_nothing_and_deletes_nothing` holds that.
