# Bug 47: complete partitions stayed at one replica after a recovery

**Replicas that can never be complete no longer use up a node's share of incoming moves.**

**How it showed.** The survivor lacked old events in 37 of 64 partitions. Each new node got 32 replicas and no more, so the
other partitions kept one.

**Cause.** A replica counted as incoming until it was complete, and a node takes 32 at a time. Where no replica has some
events, none ever is.

**Fix.** A group's replicas are not counted once they all vote, if none of them is complete.

**Test.** `partitions_that_can_never_be_complete_do_not_keep_others_at_one_replica`, in `control/tests/rules.rs`.

**Cost.** None.

**Review.** An independent review read the fixes of bugs 47 and 49, for a replica that is only slow to fetch its events, and for a control group of four or with fewer than three nodes left. It found no fault.
