# Bug 1315: four libraries never found nodes that had all moved

**A client that suspects every node of its map asks its seeds again.**

**Who found it.** An independent test of the libraries under faults.

**How it showed.** All nodes restarted at new addresses. The processors posted nothing, and did not exit.

**Cause.** Only Rust asked its seeds after it had connected.

**Fix.** The others do so too, at most once a second.

**Cost.** None.

**Test.** `moved_nodes.rs` in the conformance suite.
