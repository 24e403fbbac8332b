# Bug 140: `trust-disk --all` could trust the wrong node

**`trust-disk --all` names each node that it trusts, so another node at that address refuses.**

**How it showed.** By reading. The command lists the waiting nodes, asks the operator, and then told whichever node was at
each address.

**Cause.** It used the call of `trust-disk HOST:PORT`, for which the address is all that the operator has given.

**Fix.** `Client::trust_disk_of` names the cluster and the node when it connects.

**Test.** `trust_that_is_meant_for_one_node_does_not_reach_another_at_its_address`, in `cli/tests/cluster/recovery.rs`.

**Cost.** None.
