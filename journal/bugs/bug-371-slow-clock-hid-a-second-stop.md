# Bug 371: one slow clock hid a second stop

**A new leader in doubt takes any change in the upper bound of the stop for a sign of a second one.**

**How it showed.** Three machines lost power for 2 s, and two came back, one with a slow clock. A key was put, and both lost power again for 10 s. The key was then found for 10 s after its TTL,
even if the third machine had returned. Random faults with one wrong or paused clock met this in 8 runs of 900. That was with a fix of [bug 328](bug-328-stop-believed-too-soon.md) that has been undone. Without it, this needs a long stop or clocks that
disagree as the machines boot.

**Cause.** The leader [looked for a second stop](bug-230-two-stops-in-doubt.md) only in the lower bound of the stop's length. With a node down, that bound is the slow clock's, and so it stayed at zero.

**Fix.** The right clock is one of the two bounds. So the keys that were put in the doubt also count as late if the upper bound has moved by over a second, either way. It falls if the wrong clock was fast before.

**Test.** `one_slow_clock_hides_no_second_stop`, in `sim/tests/sim/clocks_in_doubt.rs`.

**Cost.** If a clock changes during a doubt as a partition changes its leader, requests for those keys wait before they expire, for as long as the bounds are apart. After the doubt, the wait can be as long as both stops.
