# Bug 2411: a cut-off coordinator could call a sound member replaced

**That answer waits for a save, which needs a quorum.**

**Who found it.** A review of the libraries. It was shown in the simulator.

**How it showed.** A static member joined again after its removal, at a former coordinator that still had its predecessor. It got `instance_replaced`, which stops a process.

**Cause.** The fix of bug 1312 compares generations, and a join has none.

**Fix.** The coordinator saves the group before it gives that answer.

**Cost.** One commit for each such answer.

**Test.** `a_coordinator_that_is_cut_off_calls_no_member_replaced`.
