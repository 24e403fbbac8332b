# Bug 28: a second SIGTERM undid a clean stop

**A process that has met no peer leaves its disk as complete as it found it.**

**How it showed.** With one node dead, another was restarted twice before its peer was up. The two then waited for the dead
one.

**Cause.** The first start voided the stop record, and a process on probation wrote no new one.

**Fix.** Until it meets a peer, a process names its predecessor and that one's absent peers in its marks. That holds for a
kill too. It needs cluster version 3.

**Test.** `a_process_that_met_nobody_leaves_its_disk_as_complete_as_it_found_it`, in `sim/tests/sim/old_disk.rs`.

**Cost.** None.
