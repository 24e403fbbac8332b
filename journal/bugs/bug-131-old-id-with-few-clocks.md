# Bug 131: an old ID was run after a reboot, while most clocks were unheard

**If no majority of the wall clocks is heard, those that are heard bound a stop of up to 30 s for request IDs.**

**How it showed.** With one replica, a node rebooted while most of its neighbours were down. It ran a generated ID that was
past its window. Seed 27901 found it once restarts had become quicker.

**Cause.** Without a majority of the clocks, the least length of the stop was taken to be zero.

**Fix.** It is what the clocks that are heard say, if that is a short stop. A longer one was left to a majority.

**Test.** Seed 27901, in `sim/tests/failed-seeds.txt`.

**Cost.** None.

**Review.** The same happened after a longer stop, which is [bug 223](bug-223-old-id-after-a-long-stop.md).
