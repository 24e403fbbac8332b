# Bug 412: a fast clock hid a pause at the end of a doubt

**A leader also looks for a pause at the end of a doubt if a peer's wall clock has just jumped forward.**

**How it showed.** Three machines lost power, and two came back, one with a clock that was 15 s fast. A key was put, and the leader's machine was paused for 15 s. The doubt ended as it woke.
In every run, the key was found for 15 s after its TTL.

**Cause.** [The fix of bug 373](bug-373-pause-at-the-end-of-a-doubt.md) takes a leap to either bound of the stop for a sign that there was no pause. Here the stop and the pause together came to the upper bound.

**Fix.** To a machine that was paused, every peer's clock seems to jump by the pause.

**Test.** `nor_if_a_clock_was_fast_by_as_much_as_the_pause`, in `sim/tests/sim/clocks_in_doubt.rs`.

**Cost.** The keys that were put in the doubt also wait before they expire if it ends because a slow clock is put right.
