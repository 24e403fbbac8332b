# A move, the tier or a restore deleted events within their limit, or filled a quota

**Limits count the sizes that the leader logged, and not what a copy takes.**

**Found by** independent tests of the core, of stored events and of backups.

**How it showed.** Swapping nodes deleted 2,346 of 4,000 events of a stream at a quarter of its limit. Turning on the tier deleted 30,700 of 40,000.
A restore deleted 2,000 of 10,000, and another left a stream refusing all events.

**Cause.** Each copy counted its own bytes. A backfill and a restore unpack what the producer compressed, and objects are uncompressed.

**Fix.** See [logged sizes](../logged-sizes.md). Copies are also compressed whatever that saves.

**Cost.** A partition with no majority frees no disk, and a disk holds up to a sixteenth of the limit more.

**Test.** `every_kind_of_stream_keeps_exactly_its_events_through_every_operation`, and the storage tests in `logged_sizes`.
