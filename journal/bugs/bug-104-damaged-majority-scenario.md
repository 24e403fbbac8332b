# Bug 104: the scenario `damaged-majority` failed by itself

**The scenario `damaged-majority` gives its two nodes a log that is not trimmed while it runs.**

**How it showed.** The scenario failed with "No such file or directory", and always did with `--log-size 2MiB`.

**Cause.** It chooses a place in each of two logs, lets writes go on, and then kills the nodes and flips a bit there. A node
could trim its log and recycle that file meanwhile. That was the test's mistake.

**Fix.** It first restarts the two nodes with a log of 256 MiB. They come back with the usual size after the damage. The
writes, the damage and the checks are as before, and every write must last through the two further restarts.

**A second cause.** With that fixed, `kore cluster recover` once failed with "groups that were not in the plan have lost their
majority too". Two replicas of those groups were fetching snapshots, and the groups had a leader again a second later. The
command now reports such groups only if they stay so for 30 s.

**Test.** `kore-faults run --only damaged-majority --once --log-size 2MiB`.

**Cost.** Two restarts in that scenario.

**Review.** The old scenario was wrong, because it damaged a file that a sound node may recycle. The new one has the same
writes, damage and checks. It no longer damages a log that has been trimmed meanwhile, which the simulator's recoveries do.
