# The page on erasure left out the snapshots of scans

**A deleted value remains in the snapshot of any scan that began earlier, and the manual says so.**

**Who found it.** An independent test of streams, scans and timers.

**How it showed.** A cursor from before a delete gave the value 28 s later. The page listed no such place.

**Cause.** The list was older than snapshots. Showing the rows of one instant is what they are for, so the fault was the list's.

**Fix.** The list has them, with their bound of four hours.

**Test.** `a_snapshot_keeps_its_rows_through_writes_and_the_loss_of_a_node`, in `crates/tools/cli/tests/cluster/snapshot_scans.rs`, shows the behaviour, which is unchanged.
