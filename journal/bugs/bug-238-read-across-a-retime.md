# Bug 238: a read that waited while the clocks were accepted showed an expired key

**A scan takes the time again when the log gets a new basis. Between a new clock epoch and its Retime, no row with a TTL is read without the log.**

**How it showed.** A scan waited for a key that [may have ended in a second stop](bug-230-two-stops-in-doubt.md). The clocks were accepted, and the scan showed the key.
A get that waited did so too, if the time was set back.

**Cause.** A Retime moves the time and the rows together, but these reads saw only one of the two moves. A scan kept the time at which it began, while the rows moved forward.
A get took the leader's new time, before the rows had moved back.

**Tests.** `nor_by_a_scan_that_waits_while_the_clocks_are_accepted` and `nor_by_a_get_that_waits_while_the_time_is_set_back`, in `sim/tests/sim/clocks_in_doubt.rs`.

**Cost.** After `accept-clocks`, reads of keys that have a TTL wait for one entry.
