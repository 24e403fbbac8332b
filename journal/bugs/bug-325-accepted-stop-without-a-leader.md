# Bug 325: a stop did not age the keys of a partition that had no leader until the clocks were accepted

**The node that accepts the clocks also sums the leaps that end a doubt. Every log takes those for a stop, whether or not it has had the doubt.**

**How it showed.** Every machine lost power for 2 minutes. Two replicas of one partition came back only after `accept-clocks`. Its keys outlived their TTLs by the stop.

**Cause.** Only a log that had been told of the doubt knew that the leap was time that had passed.

**Fix.** The sum travels with [the others](bug-320-accepted-during-a-pause.md). As before, the part by which the wall clocks were ahead before the stop does not count.

**Test.** `a_stop_ages_the_keys_of_a_partition_that_has_no_leader_until_the_clocks_are_accepted`, in `sim/tests/sim/clocks_accepted.rs`. The cost is that of bug 320.
