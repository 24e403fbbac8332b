# Bug 4100: one fast clock ends keys early while another node is down

**This is open. A reworded assumption had come to cover it, which that of release 0.2.0 did not.**

**Found by.** A comparison of the guarantees with those of `5e9d2a8b`.

**How it shows.** In the simulator, one node of three is down, and another's monotonic clock gains 30 s. A lease ends early.

**Cause.** A tied vote goes to the later clock, so that a paused node takes the time of its only peer.

**Why it stays.** This is argued. To two nodes, "A gained" reads the same as "B was paused", and in the second case the key must be gone.
To dispute each such leap would put every key in doubt after an ordinary pause, and a clock that gains under 10 ms at a time makes no leap to dispute.

**Test.** `a_clock_that_gains_while_another_node_is_down_ends_no_key_early` is expected to fail.
