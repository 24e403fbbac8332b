# Bug 1321: `leave`, and Rust's `join` and `tail`, outlasted their timeout

**One timeout covers all the steps of these calls.**

**Who found it.** An independent test of the clients.

**How it showed.** With the nodes paused and a timeout of 5 seconds, `leave` took 10.

**Cause.** Each step had a whole new timeout.

**Fix.** Later steps get the time that is left.

**Cost.** None.

**Test.** The conformance case "a leave ends within its timeout", and `a_join_and_the_opening_of_a_tail_end_within_their_timeout`. Both check which of two timers ends first, and so assert no speed.
