# Bug 3505: a group's lag metric counted deleted events

**A partition with no committed offset counts from its oldest event.**

**Who found it.** An independent test of the clients and HTTP.

**How it showed.** Retention had emptied a quiet partition before a group began. `kore_group_lag_events` stayed at that partition's end offset, while `kore group describe` said 0.

**Cause.** The metric counted such a partition from offset 0.

**Fix.** It finds the oldest event, as `describe` does.

**Cost.** Each measurement reads one event of each such partition.

**Test.** `the_lag_metric_leaves_out_events_that_were_deleted_before_the_group_began`.
