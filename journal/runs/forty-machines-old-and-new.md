# Two builds in turn on forty machines

**Result.** On the same machines the two builds take the same CPU and packets, so the last run was lost to its hosts. The present build fails more updates when a node stalls, and its readers are later.

## The questions

1. [The last run](forty-machines-with-budgets.md) failed 31% of its updates at 250,000 a second, on hosts that took many cores. `aee78dda` [once failed 0.2%](where-the-time-goes.md). Were the hosts worse, or is the build? If it is the build, why?
2. Does the present build carry that load through a power cut of the hot leader, one of a coordinator, and an empty node's return?

One machine cannot say: loopback has no limit on packets, and the tables alone take 120 GB. Both builds pass with a few nodes.
A smaller cluster has fewer connections, which share more of their packets, so only forty nodes repeat the runs in question.
A rehearsal of the scripts on four local nodes was verified with both builds.
