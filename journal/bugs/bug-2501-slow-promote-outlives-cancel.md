# A slow `promote` still outlived a `cancel`

**`cancel` succeeded, and an earlier `promote` then stopped the first site for good.**

- **Found by** an independent test of the operator's tools.
- **How it showed.** The store was slow for one command, while it read the base or before it had read the record.
- **Cause.** After [bug 1450](bug-1450-promote-outlives-cancel.md), a request that lost its step to another request still began again. And the command read the record only after its prompt.
- **Fix.** It reads the record first, tries for one step, and ends at any later cancellation. A cancellation also has its date, and ends a command that began before that and read the record after it. Only a clock can decide that last case: the store sees the same requests from a command that was held up as from one that began late. Some stores' own dates do not move, so it goes by the two machines' clocks. A date over ten seconds ahead is ignored, or it would stop every promotion until then.
- **Cost.** If the clock of `cancel`'s machine is ahead, a `promote` may be refused for up to ten seconds. Clocks that disagree leave [bug 2550](bug-2550-cancel-with-a-wrong-clock.md).
- **Test.** `a_cancel_ends_a_promotion_that_loses_its_step_to_another_request`, and the two after it.
