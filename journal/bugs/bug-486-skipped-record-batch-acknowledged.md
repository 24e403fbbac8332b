# Bug 486: a skipped record batch was acknowledged with a later one's offset

**A producer's row that begins after a gap says so, and nothing before the gap is looked for among the events.**

**How it showed.** A review of [bug 431](bug-431-old-retry-refused.md) found it. At cluster version 3, a producer went on without its first record batch, which then arrived after all.
Its second had the same record with the same timestamp. The first was acknowledged with the second's offset, and was never stored.

**Cause.** The row listed nothing before the gap, just as if the producer had begun before cluster version 3. So the node searched the events, which do not show whose they are.

**Fix.** If the row lists nothing when a gap is closed, it gets an empty record batch. What came before that is refused.

**Test.** `a_record_batch_that_was_skipped_is_not_taken_for_a_later_one_with_the_same_records`, in `cli/tests/cluster/kafka/producing.rs`.

**Cost.** None.
