# The Rust client took a replacement for the node that it had replaced

**The client closes a connection on which another node than the one it meant describes the cluster.**

**How it showed.** On a busy machine, the test of [bug 35](bug-035-moved-node-locked-out.md) could not read one partition's end offset, though no node saw a problem. Node 4 had
replaced node 1, which had then come back at another address.

**Cause.** It was found by reading, and that run was not reproduced. A node accepts connections for those that it has replaced, so that a client can get a newer map. The Rust client kept
such a connection, and went on sending node 1's calls to node 4. The other libraries close a member's connection when it retires.

**Fix.** The client takes the map from the description, and then closes the connection.

**Test.** `a_connection_that_a_replacement_has_accepted_is_closed`, in `client/src/policy/tests/failover.rs`.

**Cost.** None.
