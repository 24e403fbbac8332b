# Bug 3105: a node judged an ID's age by whichever clock was at hand

**One rule, `CallersTime`, now gives an age two bounds. A node reports a stored abort only after its peers have checked its time.** [first-send](../first-send.md) has replaced it.

**Found by.** An independent test of the core, on real processes.

| how it showed | cause | now |
|---|---|---|
| A machine woke from a pause, or rebooted with its clock behind. It told a dated cancel or retry that a committed batch was aborted. | Nobody had checked its time. | It first waits for a vote on heartbeats from after the answer. |
| All machines rebooted with clocks that lacked the stop. Before NTP answered, a dated retry ran twice. | Only aborts allowed for such clocks. | The retry may only replay, and waits. |
| Most wall clocks jumped an hour ahead. Every dated batch was cancelled. | The upper bound was taken for the age. | Only the lower bound cancels. The upper one counts no more of the jump than the time since it, so the batch runs. |
| In a doubt, an inspection said `no_outcome` of a forgotten commit. | It went by cluster time, which lacks the stop. | It gets `clocks_in_doubt`. |

**Why the leader does not judge.** It has no better knowledge of the callers' clocks than a checked node has, and each inspection and cancellation would need a new field, in five libraries.

**Cost.** Over HTTP and plain gRPC, a dated request that finds a stored abort or no outcome waits for a round of heartbeats, which are 100 ms apart. A dated batch waits while the clocks' state is `behind`. It also waits once wall clocks have been ahead for nearly its ID's time, unless its caller shares them.

**Tests.** `no_dated_retry_runs_while_the_clocks_await_ntp`, `a_jump_of_all_wall_clocks_cancels_no_fresh_batch` and `http_calls_no_fresh_id_too_old_while_the_stop_is_in_doubt`. The suite cannot stop a real process's monotonic clock, so the woken node has only `the_time_for_ids_ages_is_unchecked_until_a_peer_has_been_heard_again`.
