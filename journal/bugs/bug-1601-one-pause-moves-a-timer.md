# Bug 1601: one machine's pause moved a timer

**This is fixed. An expiry now stays as callers saw it, unless a whole quorum may have gone by an earlier time.**

**Found by.** A sweep of fresh simulator seeds: `--timers` 81011436 and `--timers --doubt` 81403092 at `5e9d2a8b`.

**How it showed.** A timer is set, and its leader's machine is paused or reboots. The follower that checked the put is away when the leader returns. The timer fires with an expiry 1.4 s later than its row had.

**Cause.** No replica of the new quorum had measured the time since the put, so the leader logged a leap. That moved unconfirmed keys if any node of the quorum had been paused, or if the clocks were not synchronised. But a date is early only if the whole quorum that checked it was paused.

**Fix.** A leap that nobody disputes, outside a doubt, moves keys only if every node of the quorum was paused. Otherwise it [delays their deletion](../delayed-deletions.md).

**Cost.** If the absent follower was paused too, such a key shows too early an expiry. It is still not deleted early.

**Test.** `a_pause_of_the_leader_alone_moves_no_expiry_though_its_quorum_changes`.
