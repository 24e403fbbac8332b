# Bug 9807: an HTTP tail stalled in silence at a follower

**While a tail that relies on one node is quiet, that node checks that its replica still has what the leader has.**

**Found by** an independent test of membership.

**How it showed.** Behind one broken link, a tail sent keep-alives, and neither events nor an error.

**Cause.** In the role `Any`, a replica caught up only when the tail opened.

**Fix.** A quiet partition catches up again every five seconds. If that fails twice, a second apart, the node relays the partition from another. The check asks the leader, and not whether there is one, so a full disk and a link that is broken one way count too.

**Test.** `a_tail_at_a_follower_that_has_lost_its_leader_gets_every_event`.

**Still open.** A node that is cut off from all others relays from nobody, and its tails stay open with no error.

**Cost.** One read at the leader in five seconds for each quiet stream partition that a follower has such tails of, however many. Events may be nine seconds late when the fault begins.
