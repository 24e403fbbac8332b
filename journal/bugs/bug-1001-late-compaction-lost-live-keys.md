# A compacted stream lost live keys whenever compaction was late

**A limit in bytes deletes from a compacted stream only by what a new count finds its live keys to take.**

**Found by** independent tests of compaction and of a second site.

**How it showed.** 100 of 110 keys were lost after a backup, on a replica that had been down, on a standby, and in the restore of an incremental backup.
With a quota in place of the limit, the stream refused writes after a backup.

**Cause.** The limit counted replaced events. A cut stopped compaction for an hour, a standby never compacts, and an incremental backup kept all that its base had.
Compaction did not know of quotas.

**Fix.** See [logged sizes](../logged-sizes.md). Compaction goes on during a backup, which reads the replaced segments. A full stream gets a pass at once.
An incremental backup copies a partition again if it has been compacted since the base.

**Cost.** A backup keeps a second copy of a compacted partition on disk while it runs. Incremental backups of compacted streams are larger after a pass.

**Test.** `every_kind_of_stream_keeps_exactly_its_events_through_every_operation`, `live_keys_that_fit_their_limit_stay_however_late_compaction_runs`
and `compaction_goes_on_during_a_backup_which_still_gets_the_events_of_its_cut`.
