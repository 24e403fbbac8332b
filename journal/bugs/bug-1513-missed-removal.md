# A node that missed a removal believes the removed seed

**Open. A removed node's key can stop a node that was down during the removal.**

- **Found by:** a review of the limits that the manual admitted.
- **How it showed:** the seed said that the starting node's own key was revoked, and the node stopped.
- **Cause:** for all that the node knows, the seed is a member, and members are trusted.
- **Why it is open:** the node sees exactly the same if the seed is honest, and it is the one that was removed. It must stop then. [A node that had heard of the removal](bug-1512-restart-forgets-revoked-keys.md) is safe.
- **What would not help:** ignoring only that answer, since the seed can as well say that the node is retired or fenced, or act as its leader. Nor would waiting for a majority: of three voters, the node and the seed are one. To the node, that is the same as a cluster with one node down, which must serve.
- **What to do:** take removed nodes out of `--seeds`, or start the node once another member runs.
- **Test:** `a_node_that_missed_a_removal_and_starts_alone_is_not_stopped_by_that_seed`, which is expected to fail.

With the other nodes left running, the same test's node stopped too, in two runs of two. By reading, it starts on its old map, dials the removed peer, and believes that one's answer in `peer/dial.rs` before a newer map arrives. A fix is left to try there: distrust the keys that the seeds' maps revoke.
