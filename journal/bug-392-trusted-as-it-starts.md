# Bug 392: disks that are trusted as they start overrule nodes that are running

**Open. Trust waits only for the peers that the node has already met, and a node that has just started has met none.**

**How it showed.** In a stress of [bug 203](bug-203-trust-outvotes-a-longer-log.md)'s fix. Two old disks had forgotten a move, and were trusted before they had heard any other node.
They elected each other. The new voters were running, no link was cut, and the writes that those acknowledged after the command were lost.

**Cause.** `awaits_running_peer`, in `node/src/replica/trust.rs`, passes over a peer that has not been met. No heartbeat has shown the newer map yet either, so
[bug 216](bug-216-trust-during-a-move-loses-later-writes.md)'s rules see no move.

**Attempt.** For its first two seconds, a trusted replica waited for every peer that had not responded. The test then passed, but five tests of lost maps in
`sim/tests/trust_disk.rs` failed. Why they fail is still to be found.

**Test.** `old_disks_that_are_trusted_as_they_start_undo_no_later_write`, in `sim/tests/trust_in_a_move.rs`, is expected to fail.
