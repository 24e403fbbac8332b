# Bug 392: disks that are trusted as they start overrule nodes that are running

**For its first two seconds, a trusted replica waits for every peer that has not responded.**

**How it showed.** In a stress of [bug 203](bug-203-trust-outvotes-a-longer-log.md)'s fix. Two old disks had forgotten a move, and were trusted before they had heard any other node.
They elected each other. The new voters were running, no link was cut, and the writes that those acknowledged after the command were lost.

**Cause.** `awaits_running_peer`, in `node/src/replica/recovery/trust.rs`, passed over a peer that had not been met. No heartbeat had shown the newer map yet either, so
[bug 216](bug-216-trust-during-a-move-loses-later-writes.md)'s rules saw no move.

**Fix.** Just after a start, a node cannot tell which peers are running, so it takes them all to be. A peer that is silent for longer counts as cut off. [Bug 393](bug-393-every-known-peer-is-old.md) has since replaced this wait with a wider one.

**Test.** `old_disks_that_are_trusted_as_they_start_undo_no_later_write`, in `sim/tests/sim/trust_in_a_move.rs`. Five stories of lost maps in `trust_disk_tables.rs` need an epoch to begin in one
exact second, and had assumed that trust takes no time. They now hold the wall clocks at that second, and assert the same.

**Cost.** While a peer is down, a disk that is trusted as its node starts serves up to two seconds later.
