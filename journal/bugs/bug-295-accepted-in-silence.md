# Bug 295: `accept-clocks` reported success though no node had said so

**The command ends well only once some node says that it follows the wall clocks, and none says otherwise or refuses the user.**

**How it showed.** A review of [bug 315](bug-315-status-over-quota.md) found it by reading. If no node answered after the order was given, the command said that cluster time followed the wall clocks.

**Cause.** It waited until all the reports agreed, which no reports do at once.

**Fix.** It needs at least one.

**Test.** `nodes_that_fall_silent_after_the_order_have_not_accepted_the_clocks`, in `cli/src/cluster/clocks.rs`. The test before it covers bug 315's part too.

**Cost.** None.
