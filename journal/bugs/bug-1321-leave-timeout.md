# Bug 1321: `leave`, and Rust's `join` and `tail`, outlasted their timeout

**One timeout covers all the steps of these calls.**

**Who found it.** An independent test of the clients.

**How it showed.** With the nodes paused and a timeout of 5 seconds, `leave` took 10.

**Cause.** Each step had a whole new timeout.

**Fix.** Later steps get the time that is left.

**Cost.** None.

**Test.** None in the repository, since it would have to assert a duration. The calls were timed with all nodes paused.
