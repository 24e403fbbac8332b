# Bug 475: the status did not say that keys waited in a doubt

**The status names the partitions in which some keys may have expired in a pause or a stop.**

**How it showed.** After [a pause that nobody can place](bug-237-pause-that-nobody-can-place.md), requests for some keys timed out for as long as the pause, and the status named no problem.

**Cause.** The status showed only a stop that was still in doubt, by the state of the clocks. The rows that a gap leaves in doubt outlast that.

**Fix.** A leader finds the span in which those rows may end, and reports `has_keys_in_doubt` during it. The problem's kind is `keys_in_doubt`. It is no fault, since any node can still be stopped.
The span runs from the first such end to the last, so it may have moments in which no key waits.

**Test.** `a_key_whose_end_is_in_doubt_shows_while_it_waits`, in `sim/tests/sim/health.rs`, compares the status with a get before, during and after the wait.

**Cost.** A leader whose log names such rows reads its partition's expiries once, and again whenever the log's time gets a new basis.
