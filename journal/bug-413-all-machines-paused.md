# Bug 413: a pause of all machines together counts towards no lifetime

**This is open. Keys and chosen IDs then outlive their time by the pause, even after `accept-clocks`. None ends early.**

**How it shows.** All virtual machines are paused for 30 s, and their wall clocks are then put right. A key with a TTL of a minute is found for 90 s.

**Cause.** No monotonic clock has measured the pause. Afterwards it looks just like slow clocks that were put right. `accept-clocks` used to age every key by its leap, which [ended lifetimes early](bug-058-leaps-of-cluster-time.md)
in that other case, and so it no longer does.

**What cannot be fixed.** If the hypervisor stops every clock, the nodes read the same in both cases. A key has expired in one and is alive in the other, so no node can be right by itself.

**What is left to try.** A machine that suspends itself does measure that time, in `CLOCK_BOOTTIME`, which a node reads only as it starts. A node could move its time forward by what that clock gains, as by a pause that a peer has shown.
And a flag of `accept-clocks` could let an operator say that the leap is time that has passed.

**Test.** `a_pause_of_all_machines_prolongs_no_key`, in `sim/tests/clocks_outvoted.rs`, is expected to fail.
