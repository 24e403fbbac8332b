# Bug 4100: one fast clock ends keys early while another node is down

**This is fixed, by [no-time-no-service](../no-time-no-service.md). A wide tie stops service, and a narrow one goes to the slower clock.** The test is `a_wide_tie_stops_service_until_the_third_node_is_back`. The rest of this entry is from before that.

**Found by.** A comparison of the guarantees with those of `5e9d2a8b`.

**How it shows.** In the simulator, one node of three is down, and another's monotonic clock gains 30 s. A lease ends early.

**Cause.** A tied vote goes to the later clock, so that a paused node takes the time of its only peer.

**Why it stays.** This is argued. To two nodes, "A gained" reads the same as "B was paused", and in the second case the key must be gone.
To dispute each such leap would put every key in doubt after an ordinary pause, and a clock that gains under 10 ms at a time makes no leap to dispute.
