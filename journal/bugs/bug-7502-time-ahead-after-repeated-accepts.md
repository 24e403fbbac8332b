# Accepting the clocks on a bad network put cluster time ahead

**While news of an accept spreads, no node's earlier bound is past that of the time by which the date was set, unless the gap is over a second.**

- **Found by** the simulator: `--mixed` seed 750176. The oracle was right.
- **How it showed.** All six machines lost power, and returned amid cuts and slow heartbeats. The operator accepted the clocks four times. Then one node called a time past 495 ms before it had come.
- **Cause.** The last node had just copied its time from a slow heartbeat, and knew it only as 154 to 669 ms behind the wall clocks. It set the date forward by the earlier bound, 665 ms. Its peers were 172 ms behind, and each added that step to its own time.
- **Wrong guesses.** Two accepts in one epoch were not the cause. Setting the date by the later bound left the seed 145 ms ahead, at a node that had believed the stop for itself.
- **Fix.** The rule above. It only widens the bounds, which the wall clocks and the next votes narrow.
- **Cost.** An accept can set the elapsed time back by as much as the nodes differed, and keys then live that much longer.
- **What is left.** A node that is over a second later than the accepting one, or that learns of the accept from a log before any heartbeat, still adds the step to its own time until it is outvoted. That is argued, and was not seen. In the model, such a node ends no lifetime early, since a follower checks its stamps: `a_node_that_is_ahead_when_the_others_accept_the_clocks_ends_no_lifetime_early`.
- **Tests.** `accepting_the_clocks_by_wide_bounds_puts_no_peer_ahead_of_them` and `accepting_the_clocks_puts_no_peer_with_a_later_time_ahead_of_them`.
