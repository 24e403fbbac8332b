# Bug 26: a restarted replica waited for good for an uncommitted entry

**A complete disk may measure its floor again with a quorum, and the status names the peers that a floor waits for.**

**How it showed.** A restarted replica took its floor from a peer that then died. The floor was an entry that had never
committed, so no leader could be elected, and `trust-disk --all` found nobody waiting.

**Cause.** Only the first round could end without every peer.

**Fix.** Any round can, for a complete disk. A replica that has no leader reports the peers that were silent for a whole
round.

**Test.** `a_complete_replica_does_not_wait_for_an_entry_that_only_a_dead_node_has`, in `sim/tests/sim/restarts/`.

**Cost.** None.

**Review.** The test had come to pass without the fix, since a leader with no quorum no longer logs a batch with a chosen ID. Nor does it log any other, since [bug 496](bug-496-commit-time-after-a-pause.md). So the test lets ReadIndex through, and checks that the entry is logged.
