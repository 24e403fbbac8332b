# Backups lacked the events that a recovery had brought back

**Every later base and incremental backup, and so the standby, lacked events that the cluster served. `verify` passed.**

- **Found by** an independent test of the operator's tools.
- **How it showed.** A node was down during a trim and a base. The others were lost, and `recover` undid the trim.
- **Cause.** A backup reused an earlier one whose last record batch matched, wherever that one began, and however far it was compacted.
- **Fix.** It reuses a stream partition only if that copy begins no later than the cut does, whatever had moved its start. A compacted one must be compacted exactly as far as the replica's, and the cluster must know that it was ever compacted. A chain that already lacks trimmed events is mended by its next backup.
- **Cost.** A compacted partition is copied again if the replica that answers has compacted less than the last one had.
- **Test.** `an_incremental_backup_has_the_events_whose_trim_was_lost` and `an_incremental_backup_has_the_events_whose_compaction_was_lost`.
