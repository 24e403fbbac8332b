# Bug 401: `trust-disk` succeeded before the trust had been saved

**The node answers only once its replicas have acted on the trust, and a synced mark says so.**

**How it showed.** Seed 45400431 of the simulator, with `--recovery`, at `912a6c08`. A lone replica on an old disk was trusted, and lost power a tenth of a second later. It then waited
for an operator who had been told that the command had succeeded. Nothing was lost.

**Cause.** The server answered as soon as it had posted the command to the system worker. Trust is kept only in memory. What lasts is the mark that follows the end of a probation,
which can be seconds later.

**Fix.** Each shard reports once none of its replicas is still waiting for a running peer. The sync of the next mark answers the command. See `node/src/system/trust.rs`.
A replica that must first copy a longer log, or hear later voters, does not hold the answer back. The operator may have to trust those other nodes next.

The simulator's operator now repeats the command if the power is cut before its answer, and never after.

**Rejected.** To save the trust itself would pass it on to every later copy of the disk.

**Test.** `a_power_cut_does_not_undo_trust_that_has_been_confirmed`, in `sim/tests/sim/lost_log.rs`, and `a_node_that_is_killed_as_trust_succeeds_does_not_wait_again`,
on real processes, fail without the fix.

**Cost.** The command takes a sync, and up to four seconds more just after a start. The Rust client adds those to its timeout. It fails on a node whose disk hangs.
