# Bug 523: an upgrade succeeded and raised nothing

**`kore cluster upgrade` does not succeed by a report from before a restart.**

**How it showed.** A cluster of one was rebooted into the new release. An upgrade that came at once printed the old version, changed nothing, and exited with 0.
Any cluster could do that just after a restart of all its nodes, which the upgrade from `b0ff177b` needs.

**Cause.** The tool aims for the highest version that the map says a node can follow. A node can report that only once the control group has a leader, and the tool's question could get there first.

**Fix.** If there is nothing to raise, and the tool knows a higher version, it waits up to 3 s for a report. It then fails, and says that nothing was changed.

**Test.** `upgrades::an_upgrade_succeeds_only_if_it_leaves_nothing_to_raise`.

**Cost.** Where all nodes are older than the tool and the cluster is at their version, the command fails after 3 s, unless `--to` names that version. A tool of the old release cannot tell, so use the new one.
