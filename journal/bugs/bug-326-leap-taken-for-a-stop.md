# Bug 326: replicas that were off while the time was set forward expired their keys by the leap

**A log in doubt moves its older lifetimes by the same sums as any other.**

**How it showed.** All replicas of a partition lost power for 30 s, and the other nodes ran on. The clocks were put an hour forward, and accepted. When the replicas came back, their keys expired at once.

**Cause.** They heard each other first, and logged a doubt about their stop. When the new epoch ended it, they took the whole leap for the stop.

**Fix.** Only a leap that the accepting node made [over a stop](bug-325-accepted-stop-without-a-leader.md) counts as one. That removes the separate rule for a log in doubt.

**Test.** `setting_the_time_forward_while_every_replica_is_off_ends_no_key_early`, in `sim/tests/sim/clocks_accepted.rs`. The fix costs nothing more.
