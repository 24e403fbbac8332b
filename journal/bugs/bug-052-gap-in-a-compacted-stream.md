# Bug 52: the runbook could not close a gap in a compacted stream

**The runbook for a lost majority closes a gap with `kore stream trim`, which works for any stream.**

**How it showed.** The runbook said to use DeleteRecords, or to wait for retention. A compacted stream refused the first, as
in Kafka, and is kept for ever.

**Cause.** Only Kafka's protocol could delete up to an offset.

**Fix.** [The status lists the gap](bug-111-unnamed-gaps.md), and the runbook has the operator save the events before it, and then trim. DeleteRecords
is still refused, because a job that trims every topic must not empty a compacted one just when it has a gap. Nor can a gap simply be skipped: the
events before it may have been replaced or deleted by those that are lost, so they would be served as their keys' latest.

**Test.** `history::a_gap_in_a_survivor_s_compacted_stream_is_in_the_status_and_can_be_passed` follows the runbook on real processes. The first
reproduction sends DeleteRecords, as the old runbook did, so a copy of it was changed to follow the new step for each gap, and to wait for a healthy status.

**Cost.** None.

**Review.** An independent review ran the changed reproduction again, with gaps in 36 partitions. The cluster became healthy, and kept every event after them.
