# Bug 476: timers fire late if the clocks are accepted while their partition has no leader

**This is open. It costs time, and gives no wrong answer.**

**How it shows.** All replicas of a partition are off for 20 s, and the clocks are accepted meanwhile. A key with a TTL of a minute is not deleted in time, and requests for it wait.

**Cause.** The last leader may have put the key as it woke from a pause, and [a new epoch hides that pause](bug-323-epoch-hides-a-pause.md) from every node. So the next leader moves the unconfirmed lifetimes by
as much of the time since the last entry as no replica has measured. Their rows [wait](bug-237-pause-that-nobody-can-place.md) from the earlier end on.

**What does not fix it.** The command could wait until every partition has a leader. But a leader can fail just after that check, and one partition that is down would keep the keys of all others in doubt.

**What is left to try.** Each node could keep the pauses that it has found across an epoch, moved by the leap, and a new leader could ask the nodes that ran on.

**Test.** `accepting_the_clocks_while_a_partition_has_no_leader_delays_no_expiry`, in `sim/tests/sim/clocks_accepted.rs`, is expected to fail. It first shows that the same outage delays nothing without the command.

Fixed by [one rule for time](../one-rule-for-time.md).
