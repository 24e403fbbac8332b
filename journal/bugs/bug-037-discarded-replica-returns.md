# Bug 37: a discarded replica came back in place of a rebuilt one

**Replay drops the state of a replica that was discarded, so a restart after `recover` keeps every later write.**

**How it showed.** A partition left a node, was lost elsewhere, and came back empty to that node by a recovery. After a
restart, acknowledged writes were gone and lost rows were back. If the new log was the shorter, its only voter began epochs
for ever. That was seed 21001 of the simulator.

**Cause.** At the record of a discard, replay reset the log and kept the state that the old entries had built. It then
skipped as many of the new entries. That is right only while a group has one history.

**Fix.** `shard/stale_state.rs` drops a state that came from the log alone, with its stored events. A state from a checkpoint
stays, since nothing in the file says whether it is from before the discard. It is dropped if the new log has an epoch gap
where that state ends. The removal of a checkpoint is now synced, too.

**Test.** The two tests `a_discarded_...` in `sim/tests/sim/after_recovery.rs`. The simulator had missed the bug because it
checked only that replicas agree after `trust-disk` or `recover`. It now also makes writes afterwards, with slow disks, and
reads them back through a restart of every node. `cargo xtask sim --recovery` ends every run in that way.

**Cost.** One sync of a directory for each discarded replica.

**Review.** An independent reading followed a discard through replay with no checkpoint, an older one and a newer one, and
with the discard that a rebuild writes itself. It found no lost write, and added no test.
