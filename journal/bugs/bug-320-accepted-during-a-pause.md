# Bug 320: accepting the clocks while a leader was paused prolonged every lifetime

**The node that accepts the clocks adds its leap to a sum, forward or back. A leader moves lifetimes by the growth of that sum. The rest of its own leap was a pause, or time without a leader.**

**How it showed.** A follower was down, so nobody could replace a leader whose machine was paused for 30 s. The clocks were right, and were accepted meanwhile. Every key of the
partition outlived its TTL by 30 s. So they did if the time was set back while the partition had no leader.

**Cause.** The leader measured the leap by its monotonic clock, which had stood still. A new leader measured it from the log's last entry.

**What we tried first.** Each node measured its last leap, and the leader took the least of its followers' figures. That failed if every replica was off, or if the clocks were accepted twice.

**Fix.** The sum of the leaps back is now in every heartbeat, saved time and backup, beside that of the leaps forward. The log keeps their difference. Only the lifetimes that were not yet
confirmed move by the rest of a leap, and those rows [wait](bug-237-pause-that-nobody-can-place.md).

A sum that went back too far would end lifetimes early, so each doubt is settled the other way:

- A leap back is measured from the earlier of the node's time and the vote, to the latest of the wall clocks.
- It is not counted below cluster version 3, where the logs do not make it. Nor is it by a node that had guessed the time.
- Two nodes can begin the same epoch by different leaps. Every node then takes the sum that is further forward.

**Tests.** `accepting_the_clocks_while_a_leader_is_paused_prolongs_no_lifetime`, `nor_does_it_show_an_expired_key_that_was_put_in_doubt`, and
`setting_the_time_back_while_a_partition_has_no_leader_shows_no_expired_key` with the three that follow it, in `sim/tests/sim/clocks_accepted.rs`. Two tests in `cluster_time.rs` cover the list.

**Cost.** A heartbeat is a few bytes longer. Once the time has been set back, a node writes one more small record with each. For the wait after `accept-clocks`, see [bug 323](bug-323-epoch-hides-a-pause.md).
