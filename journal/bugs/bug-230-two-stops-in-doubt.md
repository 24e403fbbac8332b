# Bug 230: a key that was put during a stop in doubt outlived its TTL

**Such a key ages while its partition has no leader. It cannot age by a second stop, so it is not used for that long before it expires.**

**How it showed.** All machines were off for two minutes, and a key with a TTL of a minute was put before the clocks were accepted. After a second such stop, the key was still found.
So it was after a backup and a restore, and after an outage of its partition.

**Cause.** While a stop is in doubt, cluster time leaves it out. When the clocks are accepted, a [Retime](bug-058-leaps-of-cluster-time.md) moves the lifetimes that began since by the whole leap,
which includes a second stop. A new leader in doubt also took all the time since its log's last entry for a leap, because its lower bound may differ from the last leader's.

**Fix for an outage.** Each replica knows how long it has had its log's last command, by its monotonic clock. Followers say so in their answers to ReadIndex, and a new leader in
doubt asks before it logs anything. The command is at least that old, so that much of the gap is no leap. We considered giving each lower bound a name. But a paused
node keeps the name and falls behind, so a leader that trusted the name would end lifetimes early.

**Fix for a second stop.** The operator vouches for the clocks as they are now, and so for the sum of the two stops. Take two runs: stops of 2 and 2 minutes with right clocks, and stops
of 4 and 0 minutes with clocks that were 2 minutes slow in between. Every node reads the same in both. The key has expired in the first, and is alive in the second. So Kore may neither show it nor delete it.

A new leader in doubt compares the stop that the wall clocks show with the one in its log. If that has grown by over a second, it logs the versions of the rows that were put in between, and the growth.
A get, a scan or a batch waits if it depends on such a row that may have expired by that much. The figure follows the clocks until the doubt ends, so clocks that are put right hold nothing up.
An add keeps its row in the set by a bit of its version, as in [bug 161](bug-161-lifetimes-that-grow.md). A restore, and a restart of a whole quorum, count in the same way.

**Tests.** `a_key_that_is_put_in_doubt_ages_while_its_partition_has_no_leader`, `a_key_that_is_put_in_doubt_is_not_found_after_a_gap_that_may_have_ended_it` and
`nor_does_it_end_early_if_the_clocks_were_wrong_about_the_gap`, in `sim/tests/sim/clocks_in_doubt.rs`.

**Cost.** Those keys wait even after the clocks are accepted, and the status does not say so. Their timers are late by the second stop, which no code can avoid. Until they are gone, their partition
reads each row that a batch depends on twice, and a new leader reads every row that has a TTL. A Retime has a new field, under cluster version 3.

**Review.** A key waits for no longer than the gap, or than its TTL, and a put or a delete ends the wait. But a read that waited could [show the key](bug-238-read-across-a-retime.md), and scans that waited
[held up others](bug-239-scans-that-wait.md).
