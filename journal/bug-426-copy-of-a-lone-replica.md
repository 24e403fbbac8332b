# Bug 426: a copy from when a group had one replica leads beside the real leader

**This is open.**

**How it showed.** In a review. A partition, or a whole cluster, grew from one replica to three. The first node then booted on a copy of its disk from before that.
It returned old values, and led beside the real leader, so the writes that it acknowledged were lost. The guarantees excluded this, though only one replica of three had forgotten.

**Cause.** Probation asks the holders that the node's own map names, and that map named none. Only the flush record showed the copy to be old, and a reboot loses it.

**Test.** `nor_does_that_copy_lead_if_it_is_cut_off_for_long_after_a_reboot`, in `sim/tests/lone_copy.rs`, is expected to fail.
