# Bug 1814: a power cut in the first second stayed in doubt

**A founder waits up to 3 s for a majority's clocks before its time begins.**

**Who found it.** A sweep of fresh simulator seeds.

**How it shows.** Two of 800 runs stayed in doubt, though the clocks were synchronised.

**Cause.** The time began from two clocks, which are no majority.

**Fix.** Random runs no longer wait 2 s before their faults. The first commit of a new cluster comes about 0.1 s later.

**Test.** `a_power_cut_in_the_first_second_is_believed_from_synchronised_clocks`.
