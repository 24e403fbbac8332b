# Bug 411: one wrong clock hid a second stop from both bounds

**A new leader in doubt assumes a second stop whenever the bounds of the first are over a second apart.**

**How it showed.** Three machines lost power, and two came back, one with a clock that was 10 s fast. A key was put. Both lost power for 10 s, and that clock came back slow. The key was found for 10 s after its TTL.

**Cause.** [The fix of bug 371](bug-371-slow-clock-hid-a-second-stop.md) looks for a move of either bound. But the right clock had gone from the lower bound to the upper, which therefore stayed, and the lower did not rise.

**Test.** `nor_does_a_clock_that_was_fast_and_then_is_slow`, in `sim/tests/sim/clocks_in_doubt.rs`.

**Cost.** If a partition changes its leader while no majority of the clocks agrees on a stop, requests for the keys that were put in the doubt wait before they expire, for as long as the bounds are apart.
