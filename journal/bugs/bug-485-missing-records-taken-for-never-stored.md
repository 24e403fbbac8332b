# Bug 485: records that were gone were taken for never stored

**Only commit times show that a retry's records cannot have been deleted, and nothing shows that they were not compacted away.**

**How it showed.** A review of [bug 431](bug-431-old-retry-refused.md) found it. A record batch from before cluster version 3 was deleted or compacted away, and the events
after it had older timestamps. Its late retry got `OUT_OF_ORDER_SEQUENCE_NUMBER`, on which the Java client stores the records again.

**Cause.** The search took an older event at the log start to show that no newer one had been deleted. But timestamps are the producers' own, and are in no order. And the index of
timestamps covers only what compaction has left, so the search skipped the gap where the records had been.

**Fix.** After a deletion, the first event must have been committed over an hour before the records' timestamp, and before the present. In a compacted topic the search must
have skipped nothing. Otherwise the retry times out, as in [bug 311](bug-311-offset-never-kept.md).

**Test.** `a_late_retry_is_not_refused_if_its_records_are_deleted_and_older_ones_are_left` and `a_late_retry_is_not_refused_if_its_records_are_compacted_away`, in `cli/tests/cluster/kafka/producing.rs`.
`other_records_are_refused_if_all_that_is_deleted_is_much_older` tries both sides of the hour.

**Cost.** In such topics, other records under sequence numbers from before cluster version 3 time out more often, where they were refused.
