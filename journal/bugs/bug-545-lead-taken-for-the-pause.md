# Bug 545: `--after-pause` took any lead of the clocks for the whole pause

**A lead of the clocks does not say how long a pause was. So the whole leap may be the pause that an operator names.**

**How it showed.** It needed a pause of all machines and a stop of all machines, and only then `accept-clocks --after-pause`.

- All machines were paused for 30 s, and a key was put. Their clocks made up 10 s of that. All were then off for a minute, and booted with the right time. The key ended 20 s early.
- All clocks were 5 s fast. All machines were off for a minute, a key was put, and they were paused for 30 s. The key was found after its TTL.

**Cause.** The first fix of [bug 414](bug-414-pause-before-a-stop.md) took the pause to be the lead that the wall clocks had before a stop in doubt. The rest of the leap counted as the stop, though some of it could be the pause.

**Fix.** The lead is ignored, and the rule of [bug 540](bug-540-pause-that-no-lead-shows.md) applies to every named pause. That gave no wrong answer in 125 random runs, of which the old rule failed 31.

**Tests.** `a_lead_that_is_a_part_of_the_pause_ends_no_key_early` and `a_lead_that_is_no_part_of_the_pause_prolongs_no_key`, in `sim/tests/sim/clocks_outvoted.rs`, fail without the fix.

The test of bug 414 required that a key is gone 45 s after its TTL, after a pause of 30 s and a stop of 60 s. Only trust in the lead could meet that, as the nodes read the same after a longer pause and a shorter stop.
Its limit is now those 90 s. It keeps every check of an answer, and also checks the end of the key that was put after the pause.

**Cost.** After `--after-pause` with a stop in doubt, requests for each key that has a TTL wait for the length of the pause and the stop together before it expires, even if the clocks had been put right in full.
Its timer is late by up to as much. Nothing changes without the flag, or without a stop.
