# Bug 205: old disks left a group with nobody to elect, and `recover` saw nothing to do

**`recover` rebuilds a group if all its holders answer, none serves, and none could win an election. The status points to it.**

**How it showed.** A partition moved from one node to another, whose disk then went back, unnoticed, to when it was a learner. Each took the
other for the only voter. The status said to check the network, `trust-disk` changed nothing, and `recover` planned nothing.

**Cause.** A plan only counted the usable voters of the longest log. It did not ask whether any of them knew that it was one.

**Fix.** As above, in `control/src/recovery.rs`. The rebuild starts from the longest log, so it keeps all that is left. Where most of the new
voters were blank, `recover` already helped, but "No leader" did not mention it.

**What is left.** A stress put back any disks at any moment of one or two moves, and then ran `trust-disk` and `recover`. In its other failures, 10 in
8,500 seeds, *every* voter of a group was an old copy that nobody could notice, and served before any command. A learner had the lost entries, so the replicas
differed, and the move stalled or a node stopped. [That is not promised](../../docs/guarantees.md#what-is-not-promised): those voters are exactly the nodes of an earlier moment.

**Test.** `a_group_in_which_no_replica_can_campaign_is_recovered_from_the_longest_log`, in `sim/tests/sim/trust_in_a_move.rs`, fails without the fix.

**Cost.** None.
