# A sample that did not compress made its neighbours count in full

**If the samples of a copied segment differ by over twice, all its extents are compressed.**

- **Found by** an independent test of the operator's tools.
- **How it showed.** Release 0.2.0 had moved all replicas of a stream of 3.9 MiB, in which one event in 170 did not compress. After the upgrade, a limit of 6 MiB deleted over 100 events.
- **Cause.** The fix of [bug 3350](bug-3350-unpacked-copy-leads-after-an-upgrade.md) let one extent stand for a sixteenth of a segment.
- **Fix.** As above. Taking the best sample for all would count a packed segment as next to nothing, if one small extent of it was not packed.
- **Cost.** The leader reads such a segment whole, once, and retention waits for that. It was not measured.
- **Test.** `a_sample_that_does_not_compress_does_not_count_for_its_neighbours`.
