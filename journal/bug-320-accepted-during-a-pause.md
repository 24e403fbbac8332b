# Bug 320: accepting the clocks while a leader was paused prolonged every lifetime

**A leader asks its followers how far the time has leapt to a new clock epoch. The rest of its own leap was a pause, or time without a leader. This is open in part, if no replica has measured a leap back.**

**How it showed.** A follower was down, so nobody could replace a leader whose machine was paused for 30 s. The clocks were right, and were accepted meanwhile. Every key of the
partition outlived its TTL by 30 s. So they did if the time was set back while the partition had no leader.

**Cause.** The leader measured the leap by its monotonic clock, which had stood still. A new leader measured it from the log's last entry.

**Fix.** Each node measures the leap, and names it in its answers to ReadIndex. A pause only adds to that figure, so the leader takes the least. The sum of the accepted leaps
bounds it too, though not below zero. Only the lifetimes that were not yet confirmed move by the rest, and those rows [wait](bug-237-pause-that-nobody-can-place.md).

**What is open.** If the time was set back, and every replica that answers was off or paused then, none has measured the leap. Lifetimes still grow by that outage. The node that accepts the clocks
knows the leap, so what is left to try is a sum of the leaps back. It would have to be in every heartbeat, saved time and backup, beside the sum of the leaps forward.

**Tests.** `accepting_the_clocks_while_a_leader_is_paused_prolongs_no_lifetime`, `nor_does_it_show_an_expired_key_that_was_put_in_doubt` and
`setting_the_time_back_while_a_partition_has_no_leader_shows_no_expired_key`, in `sim/tests/clocks.rs`. `nor_if_no_replica_has_measured_the_leap` and `nor_if_the_clocks_are_accepted_twice` are expected to fail.

**Review.** A node keeps only its last leap. So a replica that ran throughout cannot help either, if the clocks are accepted twice before its partition has a leader. The same sum would mend that.

**Cost.** After `accept-clocks`, a partition logs nothing for a round trip, or for 100 to 200 ms if the time moves by over a second. An answer to a ReadIndex is a few bytes longer.
