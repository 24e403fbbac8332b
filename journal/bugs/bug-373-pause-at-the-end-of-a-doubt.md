# Bug 373: a pause that ended with a doubt prolonged keys

**When the nodes themselves end a doubt, the leader compares the leap with the stop that it had logged.**

**How it showed.** Three machines lost power, and two came back. A key was put, and the leader's machine was paused for 15 s. As it woke, its follower restarted and the third node returned.
In 7 runs of 32, the key was found for 15 s after its TTL.

**Cause.** The doubt ended before the leader had logged the pause, so it made one leap of both. It [looked for a gap](bug-230-two-stops-in-doubt.md) in its own term only while the doubt lasted.
That seldom mattered until a fix of [bug 328](bug-328-stop-believed-too-soon.md), since undone, let a returning node end a doubt.

**Fix.** It looks at the end too. With no pause, the leap is one of the stop's two bounds, because one is a right clock's. If it is over a second above the lower and as far from the upper,
the keys that were put in the doubt wait before they expire. A comparison with the lower bound alone made them wait after any slow clock.

**Test.** `a_pause_that_ends_with_the_doubt_prolongs_no_key`, in `sim/tests/sim/clocks_in_doubt.rs`.

**Cost.** Those keys also wait if there was no pause, and all the clocks that were heard had the stop wrong.
