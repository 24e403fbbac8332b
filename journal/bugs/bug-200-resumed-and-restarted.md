# Bug 200: a resumed machine undid writes if its process restarted

**What shows a resume is kept with the flush record, so the next process sees it too.**

**How it showed.** As in [bug 23](bug-023-resumed-machine.md), A's machine is resumed from before a write that C missed, and C has heard
its later heartbeats. But A's process is restarted before it reaches C. A and C go on without the write.

**Cause.** Only the process that had sent a heartbeat could check its echo. The next one found a flush record that fitted the disk, as
both had gone back together.

**Fix.** A stamp has a round, which is one number for each peer and so can be saved. The processes that share a record go on from one
another's rounds. An echo of a later round shows that the machine has gone back.

**Test.** `a_resumed_machine_undoes_no_write_if_it_restarts_before_it_meets_a_peer`, in `sim/tests/sim/resumed_machine.rs`. On real processes,
`a_resumed_machine_waits_though_its_process_has_restarted` puts back a data directory with its record.

**Cost.** A record takes two pages. Peers whose IDs are 127 apart share a slot in it, and a restart forgets one of them.
