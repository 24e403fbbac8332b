# A `promote` that was checking the base outlived a `cancel`

**`cancel` succeeded, and the earlier `promote` then stopped the first site for good.**

- **Found by** an independent test of the second site.
- **How it showed.** A planned switch reads the whole base before its request, and the `cancel` came meanwhile.
- **Cause.** The request lost its step to the cancellation, and then took the next step.
- **Fix.** It ends there. A `promote` counts as begun once it has read the record.
- **Cost.** None.
- **Test.** `a_cancel_ends_a_promotion_that_is_still_checking_the_base`.
