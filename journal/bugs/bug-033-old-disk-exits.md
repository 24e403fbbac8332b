# A node on an old disk exited if its clock was once ahead

**A process that is fenced by a peer which has never accepted it starts again in place, with a higher epoch.**

An epoch is at least the wall clock. A node that had once started with its clock ahead, and then came back on an older copy of its disk, took a
lower epoch than its peers knew. It was fenced and exited, though no other copy of it ran.

It already saved the later epoch first, so that a second start would work. It now makes that start itself, with the same process ID. That is as safe as a
supervisor's restart: peers accept the new process only if it is the one at the node's address. A process that a peer had accepted, and that a clone
has displaced since, still exits.

The test is `an_old_disk_catches_up_though_its_clock_was_ahead_at_a_start_that_it_has_forgotten`. It is on real processes, because the simulator's
supervisor restarts every process that is fenced. The scenario `clean-stop-trap` no longer allows an exit. It costs such a node a second start.
