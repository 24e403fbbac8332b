# A promotion trusted a standby that was stuck before the base

**It decided for good on a cut that no machine could reach, and the standby gave up its copy.**

- **Found by** an independent test of the fix of [bug 2507](bug-2507-promotion-needs-damaged-base.md).
- **How it showed.** The newest base was damaged, and so was a point before it, at which the standby was stuck. `promote --site-is-lost` succeeded, and neither site served.
- **Cause.** Any machine in the base's series counted as not needing it. But only the points after the base are checked.
- **Fix.** A machine that has not reached the base may need it.
- **Cost.** A lost site's promotion reads the base if a machine is behind that.
- **Test.** `a_lost_sites_promotion_reads_the_base_for_a_machine_that_is_stuck_before_it`.
