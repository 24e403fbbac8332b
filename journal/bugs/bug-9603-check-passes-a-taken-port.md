# Bug 9603: an upgrade's check passed a taken port and a bad audit directory

**The running node tells the check which ports are its own.**

**Found by** a reading of the manual and of the check.

**How it showed.** All nodes switched, and then failed to start.

**Cause.** Any taken port passed, since the running node might have it. The audit directory was not tried.

**Fix.** Any other taken port fails, as does one that two flags name. The nearest existing ancestor of the audit log must be writable. A node of 0.3.0 names no ports, so any still passes there. The command also fails if another release is installed during its run, where it would have switched unasked; that has no test.

**Test.** `nothing_switches_if_a_new_port_is_taken_or_the_audit_log_cannot_be_written`.
