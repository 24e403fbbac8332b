# A restore brought back events that retention had deleted

**Retention moves a start offset only through the log, which a restore replays.**

**Found by** an independent test of backups.

**How it showed.** A stream was emptied by a short retention, which was then raised. A restore to a later time had all 1,000 events again.

**Cause.** Start offsets from retention were only on the disks. An incremental backup also kept the whole of its first object.

**Fix.** See [logged sizes](../logged-sizes.md). A backup also records where each stream partition started at its cut.

**Cost.** Restore points that an earlier release stored have no start offsets, and can still bring events back.

**Test.** `every_kind_of_stream_keeps_exactly_its_events_through_every_operation`.
