# An escrow add's abort reported money from an aborted batch

**An escrow add aborts its batch only when no other add to the counter is undecided. Until then it has a conflict.**

A balance was 10 throughout, and a withdrawal of 1,000 was told that it was 510. A deposit of 500 had voted, and was
later aborted. The abort reported the best value that the undecided adds could leave, and that was stored as the final
outcome.

This changes how an entry is applied. So the add is a new variant, `ExactEscrow`, which needs cluster version 3, and old
entries replay as they did. Before that version, an escrow add locks exclusively, which gives the same answers.

The test is the story `an_abort_reports_no_undecided_add`. In `escrow_adds_share_a_lock_while_the_bound_is_safe`, one
abort now comes later, with the real balance.

The cost is that on a counter that always has undecided adds, an abort takes half a second, after which the add queues
for an exclusive lock.
