# Bug 2403: one node's wrong clock cancelled fresh batches

**A node takes the age from cluster time or the vote of the wall clocks, whichever is later.**

**Who found it.** An independent test of the fix of bug 1111, which caused it.

**How it showed.** A node's clock was an hour ahead. It cancelled a batch that had first been sent a second ago.

**Cause.** The age went by the node's own wall clock, because cluster time is behind in a doubt.

**Fix.** The vote is ahead in a doubt too, and a minority cannot move it.

**Cost.** None.

**Test.** `one_nodes_wrong_clock_makes_no_retry_late`.
