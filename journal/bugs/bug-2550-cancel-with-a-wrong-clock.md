# A slow `promote` outlives a `cancel` whose clock is wrong

**Open. `cancel` succeeds, and an earlier `promote` then stops the first site for good.**

- **Found by** an independent test of the fix of [bug 2501](bug-2501-slow-promote-outlives-cancel.md).
- **How it showed.** The store held the first request of `promote`. The clock of `cancel`'s machine was five seconds behind, or a minute ahead.
- **Cause.** The two machines' wall clocks decide which command was the earlier.
- **What was tried.** One fix was weighed, and not built. It needs no wall clock: `cancel` waits for a fixed time and cancels again, and a `promote` whose first read took longer than that, and found a cancellation, fails. But a store that is always that slow would then allow no promotion, so it also needs a flag that names the cancellation which the operator has seen.
- **Test.** `a_cancel_whose_clock_is_behind_ends_a_promotion_that_has_yet_to_read_the_record` is expected to fail.
