# Bug 223: an old ID was run after a long stop, while most clocks were unheard

**If no majority of the wall clocks is heard, those that are heard bound a stop of any length for request IDs.**

**How it showed.** Five machines lost power for two hours. Two came back and were trusted, which was a majority of a partition but not of the clocks. It ran a
generated ID from before the stop, two hours past its window.

**Cause.** The fix of [bug 131](bug-131-old-id-with-few-clocks.md) held only for a stop of up to 30 s. For a longer one the least length was still zero.

**Fix.** The limit is gone. That length only holds up old IDs and dates new ones, and nothing expires by it. At least two clocks are heard, and of two the earlier counts.

**Test.** `nor_while_only_a_minority_of_the_machines_is_back`, in `sim/tests/sim/clocks_after_a_stop.rs`.

**Cost.** If all machines have rebooted and most of those that are back have fast clocks, IDs that right clocks have dated wait until more machines are back.
