# A lost site's promotion chose a cut whose base was damaged

**The decision stands for good, and no machine that had to load that base could reach it.**

- **Found by** a review of the fix of [bug 1410](bug-1410-promotion-at-damaged-cut.md).
- **How it showed.** `promote --site-is-lost` succeeded, and `standby run` failed at each start.
- **Cause.** It read no base, because no site serves meanwhile.
- **Fix.** Each machine answers a request with the cut that it has. The base is read until all have answered, and none needs it. The fall-back passes over damaged bases too. Always reading it would make every failover as slow as a restore. A mark that a machine wrote when it loaded would outlive that machine's copy.
- **Cost.** It waits for the machines' next look at the store, which they take twice a second. With a machine down it waits three seconds and reads the base, unless `--on-damage ignore` is given.
- **Test.** `a_lost_sites_promotion_chooses_no_cut_that_needs_a_damaged_base`. `a_lost_sites_promotion_reads_no_base_that_no_machine_needs` guards the other side.
