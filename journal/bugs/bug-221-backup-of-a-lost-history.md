# Bug 221: a backup could copy the events of a lost history

**A backup reads events only from a replica whose epoch began at the same term as the cut's.**

**How it showed.** A review of [bug 44](bug-044-hole-filled-with-lost-events.md) found the same mistake in backups, by reading. If an epoch had begun twice, a replica of the
first history that had yet to hear a leader gave the backup its own events for the same offsets.

**Cause.** The request named the epoch by its number.

**Fix.** The replica that describes the cut gives the first term of its epoch, and the request carries that.

**Test.** `a_replica_in_which_the_cuts_epoch_began_at_another_term_gives_no_events`, in `backup/src/protocol.rs`. It tests the replica's answer, and no whole backup.

**Cost.** Two messages between `kore backup` and the nodes have changed.
