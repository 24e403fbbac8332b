# Bug 295: `accept-clocks` reported success though no node had said so

**The command ends well only once some node says that it follows the wall clocks, and none says otherwise or refuses the user.**

**How it showed.** A review of [bug 315](bug-315-status-over-quota.md) found it by reading. If no node answered after the order was given, the command said that cluster time followed the wall clocks.

**Cause.** It waited until all the reports agreed, which no reports do at once.

**Fix.** It needs at least one.

**Test.** `neither_a_refusal_nor_silence_shows_that_the_clocks_are_followed`, in `cli/src/cluster/clocks.rs`. It covers bug 315's part too.

**Cost.** None.
