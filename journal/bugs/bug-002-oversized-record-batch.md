# Bug 2: legal batches made a record batch that nobody could fetch

**The event store splits events into record batches of at most 5 MiB, and serves a larger one from disk in parts.**

**How it showed.** Five batches at once, each with 4 MB of events for one partition away from their home, were enough.
Fetches, tails, backups and backfills then stopped at that offset for good.

**Cause.** One log entry can resolve many batches, and all the events that it published for a stream became one record batch.
A page has whole record batches, and readers take no message over 16 MiB.

**Fix.** `EventStore::append` splits the events by a rule that depends only on them, and appends each part by itself, so a
replay completes a run of which a crash kept only the start. Every new boundary lies inside an old record batch, so a replay
over old files finds each part stored. How an entry is applied has not changed, so this needs no cluster version.
`PartitionLog::read` clips a stored record batch that is too large, which serves fetches, backfills and backups alike.

**Test.** `events_that_are_published_together_fit_in_pages_and_a_replay_completes_them` and
`an_oversized_record_batch_on_disk_is_read_in_parts_and_not_replayed`, in `storage/tests/storage/events.rs`.

**Cost.** Each page of an old, oversized record batch reads and decodes all of it.

**Review.** An independent review read the replay over old and partly written files, and the paths of backfills and backups, and
found no fault. It saw both tests fail without the fix.
