# Bug 1612: a pause of under 100 ms can end a key early by as much

**This is open. No fix was built.**

**Found by.** A review of the documented limits.

**How it shows.** A leader's machine is paused with its clocks for 90 ms, and a key is put as it wakes. The key is gone before its TTL is over. A key can also be shown in the last second of a lifetime that a leap has prolonged.

**Cause.** Clocks are read over the network, so a difference of under 100 ms counts as the error of a reading. The vote makes up for it with no leap.

**What is left to try.** The leader could stamp by the later of its own time and its checker's, which would cover a pause of the leader alone. Deleting every key 100 ms late would cover one pause of any machines, and make every timer that late.

**Test.** `a_pause_of_under_a_tenth_of_a_second_ends_no_key_early` is expected to fail.
