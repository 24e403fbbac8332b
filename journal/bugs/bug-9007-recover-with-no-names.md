# `recover --yes` with no names said that all was well

**An empty plan is reported only if it holds without the nodes that gave no status.**

- **Found by:** an independent test of disks.
- **How it showed:** With two of three nodes gone, it printed "No group has lost its majority", and exited with 0.
- **Cause:** A node that is not named counts as usable. Naming only some of the lost nodes had the same fault.
- **Fix:** The command fails with exit code 4, and names the nodes.
- **Test:** `one_survivor_brings_the_cluster_back_and_the_lost_nodes_stay_out`, which had asserted the wrong answer.
