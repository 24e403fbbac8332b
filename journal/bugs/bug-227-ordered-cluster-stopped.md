# Bug 227: a cluster that was founded on the operator's order stopped as a second one

**`kore cluster init` counts as `--join-only` does: the cluster that it founds is the right one, and no member of another stops it.**

**How it showed.** Three emptied seeds without `--join-only` waited for a member that their machines remembered. The operator ran `kore cluster init`, as their logs advise.
The old member had only been paused. When it woke, all three seeds exited, and would not start again.

**Cause.** Each seed watched for [a cluster that was there before](bug-180-all-seeds-emptied.md), though the operator had said that this one was given up.

**Fix.** The first seed tells the others that it was ordered to found the cluster. None of them then notes the founding.

**Test.** `no_old_member_stops_a_cluster_that_was_founded_on_the_operators_order`, in `cli/tests/cluster/joining.rs`.

**Cost.** One more field in a node's answer to its peers. It is kept in memory, so a seed that first hears of the cluster after the others have restarted still watches.
