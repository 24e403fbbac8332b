# `kore group describe` counted deleted events if it could not read the oldest one

**That partition's lag is unknown, and so is the total.**

**Who found it.** A reading of the fix of [bug 3505](bug-3505-lag-counts-deleted-events.md). A unit test confirmed it. It was not played on real nodes.

**How it showed.** A partition had no committed offset, and its oldest event was unknown, as after a failed fetch from the tier. Its lag was its end offset.

**Cause.** `GroupPartitionStatus::lag` took an unknown start for 0.

**Fix.** It returns `None`, as for a partition that does not respond, unless the partition has never had an event. The metric already counted such a partition as unanswered.

**Cost.** The lag is then unknown even if no event has been deleted.

**Test.** `the_lag_of_a_partition_with_no_offset_is_unknown_if_its_oldest_event_is`.
