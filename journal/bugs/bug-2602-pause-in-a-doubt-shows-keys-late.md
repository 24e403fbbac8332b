# Bug 2602: a pause during a doubt showed keys after their TTLs

**This is fixed. What the wall clocks gain during a doubt no longer counts as a known part of the stop.**

**Found by.** A review of the code, and then 52 simulated combinations of who is paused and how the doubt ends. One showed it.

**How it showed.** Two of three machines reboot with no NTP, and a key is put. They are paused for 20 s, and wake with right wall clocks. The third, which ran throughout, then returns. The key was shown for 20 s after its TTL,
though a paused majority may do that only until it hears another node.

**Cause.** The leap that ends the doubt moves such a key by the stop and the pause. It holds the key in doubt only for what exceeds the stop, and took the stop's length from the wall clocks as they then were, with the pause.

**Fix.** The log adds up how far the wall clocks have been put forward in the doubt. The leader takes that off, and names the rest in the leap. That is a new variant under cluster version 7, so old entries apply as they did.

**Cost.** If the wall clocks jumped with no pause, such a key is in doubt for the end of its life, for as long as the jump.

If *all* machines are paused in a doubt, no clock has measured the pause. That stays [an assumption](../assumptions.md#no-majority-is-paused-with-all-its-clocks).

**Test.** `a_pause_in_doubt_prolongs_no_key_once_a_machine_that_ran_throughout_is_heard`.
