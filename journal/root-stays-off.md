# Root stays off

**The hash that `kore certs issue` writes keeps root on, and never turns it on again. A node remembers in its data directory whether root was on.**

## The problem

Root is turned off by deleting `root.hash` on each node. A renewal copies a directory to the node, and that has the file again: [bug 9604](bugs/bug-9604-renewal-turns-root-on.md).
The command runs away from the cluster, so it cannot know whether root is off. The node cannot tell that copy from the one by which an operator turns root on.

## The options

All were argued, and only the last was built.

| option | why not |
|---|---|
| `issue` writes no hash. | The copy from `certs create` is still in the directory. |
| `issue` deletes that copy. | It turns root off wherever the directory is used in place, or replaced whole, as a Kubernetes secret is. |
| The authority's directory records that root is off. | Whoever turned root off before, or forgets that step, has the bug. |
| A token that was once off is never taken again. | It ends "put the file back" in an emergency, and a slow copy could end root for good. |
| The map records which hashes the members accept. | Root must work without a quorum, and in a restored cluster, whose members are new. |
| The file says where it came from. | Chosen. |

A new disk has no record. It takes such a hash only if no other user has `admin:cluster`, since root then cannot have been turned off. So a cluster that uses only root adds nodes as before.

## What it costs

A release before 0.4.0 takes the new file for malformed, so certificates are renewed with the new command only after the upgrade.
An old copy of a disk has the old record.

## Wrong guesses

An independent test of the fix found two. A node that had lost its log judged by its founding map, which has no users, so it now waits for a confirmed map: see `root_stays_off_at_a_node_that_has_lost_its_log`.
And only a running node sees that the file is gone: [bug 9618](bugs/bug-9618-root-returns-at-a-stopped-node.md).
