# A backup of a tiered stream failed once retention passed its events

**Nodes serve held events from the tier, and keep their holds through a restart.**

**Found by** an independent test of backups.

**How it showed.** With no fault, 4 of 8 backups failed. After the restart of one leader, objects that the backup needed were deleted.

**Cause.** The tier was tried only if the local read was unavailable, and not if it said that the offset was deleted. Holds were only in memory.

**Fix.** The tier is tried whenever the disk gives nothing. Holds are saved in `events/holds`, with the objects that they keep.
A replica that never applied the cut holds everything from the first renewal on. A new replica copies no deleted event, so no move ends while a backup runs, unless a node is down.

**Cost.** One small file is synced at the start and the end of a backup. The removal of a node waits for a running backup.

**Test.** `a_backup_gets_its_tiered_events_through_a_trim_and_a_restart_of_every_node`, `a_hold_outlasts_a_restart_and_then_lapses_unless_it_is_renewed`,
`a_backup_gets_its_events_through_a_trim_and_the_removal_of_every_node` and `a_leader_that_never_applied_a_cut_deletes_no_object_while_that_backup_runs`.
