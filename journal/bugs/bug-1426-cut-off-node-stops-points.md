# A node that was cut off stopped all restore points

**`follow` waited ten minutes for a replica that could not catch up.**

- **Found by** an independent test of the operator's tools.
- **How it showed.** The other two replicas had dropped their entries. The cluster committed, and nothing was stored.
- **Cause.** A series never ended while any replica answered that it was behind.
- **Fix.** The usual ten seconds also run for one that stays behind.
- **Cost.** None.
- **Test.** `a_series_ends_though_a_replica_that_stays_behind_may_have_its_entries`.
