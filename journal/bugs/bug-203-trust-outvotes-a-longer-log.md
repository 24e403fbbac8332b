# Bug 203: trusted disks outvoted a longer log that was within reach

**A trusted replica first hears the peers whose nodes are running. If a voter could lead with a longer log, that log is its floor.**

**How it showed.** Two replicas of three got old copies of their disks, and waited. The third ran, and had every write. After `trust-disk`
the two elected each other, and the third discarded its copy.

**Cause.** Trust ended probation whatever the responses had shown.

**Fix.** As above, in `node/src/replica/recovery/trust.rs`. The floor falls again once that voter has been silent for two seconds, so a peer that dies
strands nobody. A floor that trust sets or lowers begins an epoch, because a peer that is away may have more. A replica that is restoring, or whose disk
is hung, says that it could not lead, and does not count.

**Test.** `trusted_disks_yield_to_a_longer_log_that_they_can_reach`, in `sim/tests/sim/trust_disk.rs`, fails without the fix.
`trusted_disks_go_on_if_the_longer_log_falls_silent` shows that the wait ends.

**Cost.** Trust can take two seconds longer. If the longer log's replica is on probation itself, it must be trusted too, as `--all` does.
A recovery response is one byte longer.
