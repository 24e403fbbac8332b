# Bug 9618: root stays on at a node that was stopped while it was turned off

**Open: only a running node sees that its `root.hash` is gone.**

**Found by** an independent test of the fix of bug 9604.

**How it showed.** The file was deleted and the certificate renewed while a node was stopped. It started, and took root's old token.

**Cause.** Its record still says that root is on, and the issued hash keeps that.

**Fix.** None yet. Dropping the record whenever the certificate has changed during a stop was rejected by argument: on Kubernetes every renewal would turn root off. The fix left to try is to ask the peers in that case.

**Test.** `root_stays_off_at_a_node_that_was_stopped_while_it_was_turned_off` is expected to fail.
