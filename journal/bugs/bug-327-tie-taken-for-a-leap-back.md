# Bug 327: a paused node's vote made a leap back of accepted clocks

**A leader measures its leap to a new epoch by the furthest monotonic clock, and not by the earlier end of the vote.**

**How it showed.** Of three nodes, one was paused for 20 s and one was down. The clocks were right, and were accepted. Keys then expired 17 s early. Random faults like those of
`sim/tests/sim/lifetimes.rs`, with `accept-clocks` during each, met this in 14 runs of 1,500.

**Cause.** The woken node had the new epoch from an old heartbeat. Its time made the vote a tie, whose earlier end was behind for 3 s. The new leader took that for a leap back, and moved every lifetime.

**Tests.** `a_paused_node_that_holds_the_time_back_makes_no_leap_back_of_it`, in `sim/tests/sim/clocks_accepted.rs`, and the timekeeper's own `a_tie_in_the_vote_makes_no_leap_back_of_a_new_epoch`. The fix costs nothing.
