# Bug 2407: a processor with a short timeout never joined

**Each step of a processor's join has its own timeout.**

**Who found it.** A test of dead letters, which timed out once on a busy machine. The fix of bug 1321 caused it.

**How it showed.** With round trips of 200 ms and a timeout of 800 ms, a Rust processor had not joined after a minute. The first failure left no log, so that it had this cause is inferred.

**Cause.** One timeout covered all the round trips, and each retry began again at the first.

**Fix.** A processor waits through any outage, so it has no deadline to keep. A plain `join` keeps its one timeout.

**Cost.** None.

**Test.** `a_processor_joins_although_its_round_trips_add_up_to_more_than_the_timeout`.
