# A limit that is lowered goes by an estimate

**Fixed.** [Only sizes that were logged at first storage count](../logged-sizes.md#the-estimates-and-why-they-went), and any other event counts as zero. A trim frees such events.

- **Found by** that fix.
- **How it shows.** A producer compressed better than Kore does, and no record of that is left: an earlier release's backup was restored, or that release moved every replica, or the events were copied before they were measured.
  `--retention-bytes` is then set or lowered. It deletes events that would fit as first stored. So it can for the live keys of an earlier release's events, whose compression is known only from a sample.
- **Cause.** Such a copy has the same bytes whether its producer compressed well or not at all. The limit must delete in the second case, and cannot tell it from the first.
- **What was tried.** The fixes of bug 4000 and [bug 5500](bug-5500-no-replica-has-the-originals.md) keep them under the limit that they had, apart from [bug 5501](bug-5501-sample-misses-unpacked-bundles.md). Counting them as nothing under every limit would leave a trim as the only way to free their disk.
  Examining all of an earlier release's bundles would help only for the live keys, and was not built: it would unpack the whole disk before retention could run.
- **Test.** `a_lower_limit_keeps_a_restored_copy_that_would_fit_it_as_first_stored` failed before the fix.
