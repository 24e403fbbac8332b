# Clearing a gap deletes the events before it

**Open. No fix was built.**

**Found by** a review of Kore's own documents.

**How it shows.** No replica has some events. A group passes them with `kore group reset`, which deletes nothing. But the cluster is unhealthy until retention or a trim passes the gap.

**Cause.** A start offset is the only record that events are gone.

**What was considered.** A replica could fill the gap with an empty record batch, as compaction does. Done alone, that differs from a replica or an object that comes back with the events.
So it needs a new command and a logged list of ranges, which backfill, the tier, backups, standbys and regrouping all obey. Readers of a ledger would then skip the gap with no error.

**Test.** `clearing_a_gap_keeps_the_events_before_it` is expected to fail.
