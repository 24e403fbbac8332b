# A slow `promote` outlived a `cancel` whose clock was wrong

**`cancel` takes two steps, five seconds apart. A `promote` passes only the cancellations that it has counted within four seconds of its start.**

- **Found by** an independent test of the fix of [bug 2501](bug-2501-slow-promote-outlives-cancel.md).
- **How it showed.** The store held the first request of `promote`. The clock of `cancel`'s machine was five seconds behind, or a minute ahead. `cancel` succeeded, and the earlier `promote` then stopped the first site for good.
- **Cause.** The two machines' wall clocks decided which command was the earlier.
- **Fix.** Steps have no dates, and each machine measures only a duration. The second step of a `cancel` that began after a `promote` comes too late to be counted, and so ends it. A slower `promote` passes no cancellation, unless `--after-step` names it. Without that flag, a store that is always slow would allow no promotion.
- **Cost.** `cancel` takes five seconds, though the fence is lifted at its first step. After any `cancel`, a `promote` through a slow store must be run twice.
- **Test.** `a_cancel_whose_clock_is_wrong_ends_a_promotion_that_has_yet_to_read_the_record`, and the two after it.
