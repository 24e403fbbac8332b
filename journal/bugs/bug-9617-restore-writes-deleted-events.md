# Bug 9617: a restore to a time filled a disk with events that retention had deleted

**The replay deletes events where the log did.**

**Found by** an independent test of the operator's tools.

**How it showed.** A node had run on 48 MiB while 250 MB passed through a stream of 1 MiB. Its restore did not fit there.

**Cause.** The replay ignored start offsets, and the files went only at its end.

**Fix.** It applies them, and deletes emptied files after each 16 MiB. Objects of the base that lie wholly before the start are verified, and not written.

**Test.** `a_restore_needs_no_room_for_events_that_retention_had_deleted`.
