# Bug 1317: a stopped group showed no lag where it had no offset

**Lag counts every partition of a stream that the group has read, and that no member reads now.**

**Who found it.** An independent test of the libraries under faults.

**How it showed.** `kore group describe` said 0, with events unread. A Kafka group could then expire and lose its offsets.

**Cause.** Only partitions with an offset or an owner were listed.

**Fix.** A group's description names its streams. `describe` counts such a partition from its oldest event.

**Cost.** A stopped group that read only some partitions shows the others as lag, and so does not expire.

**Test.** `an_empty_group_lags_by_the_events_of_partitions_that_have_no_offset`.
