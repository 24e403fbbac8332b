# Bug 216: old disks that were trusted during a move undid later writes

**A trusted replica whose map shows a move that it has not made waits for a majority of the move's targets. If one of them has made the move,
the replica gives no vote to a shorter log.**

**How it showed.** Seed 38301648 of the simulator, with `--recovery`, at `292f637a`. A write that was acknowledged after `trust-disk` was lost.

**Cause.** The new replicas had taken over, but the map still showed the move. The trusted disks had forgotten that, and were a majority of
the old voters. They began an epoch. The new replicas served until they heard of it, and then discarded their copies.

**Fix.** As above, in `node/src/replica/recovery/later_voters.rs`. The new voters cannot take over until a majority of them has the change, so
one of those that respond knows of it, unless it has forgotten. A replica that is known to have lost data therefore does not count. The writes
from before the command are now kept too. The simulator used to excuse the writes that were acknowledged while a trusted replica was
still on probation, and no longer does.

**Wrong guesses.** At first a replica stopped yielding once its own membership had caught up. It could then be elected before it had the rest of
the log. A replica whose voters were the targets did not wait, though the group may have been on its way back to them. From a group's second
move on, it now waits for the leaving replicas in the same way. And trust took effect by whatever map the node had. It now waits while a
heartbeat shows a newer one.

**Rejected.** To fence the new replicas would keep later writes, but discard a history that is alive. To wait for all the targets would
make a sound disk wait for any one dead node, which is what the command is for.

**What is left.** Both sides of a network cut can still take writes, if no node that answers knows that the move was made. That is so if the
trusted nodes hear nobody who has the map that began it. It is also so if the only target that answers and has the change has forgotten it unnoticed.
The trusted side is then exactly that of an earlier moment, with sound disks and a dead peer, for which the command must work.

**Test.** The stories in `sim/tests/sim/trust_in_a_move.rs`. All but the one in which no disk has to wait fail without the fix.

**Cost.** If most of a move's targets are away, `trust-disk` leaves that group waiting until they return or `recover` names them as lost.
So it does if as many leaving replicas of a second move are away, or if a target reports a longer log and then dies. The status names them.
If the new voters have themselves lost a majority, the status says so, and the group needs `recover`, which keeps the longest log. A recovery response is one byte longer.
