# Bug 53: an interrupted recovery could not be run again with addresses

**`recover` finds a node that an earlier run has fenced by its address too.**

**How it showed.** After the fence, the same command exited with "the cluster has no node at", and every partition stayed
down.

**Cause.** Addresses were looked up only among the members that are not retired.

**Fix.** An address stands for the last node that was fenced there, unless a member that has it now does not answer.

**Test.** `a_recovery_that_was_interrupted_after_the_fence_can_be_run_again_with_addresses`, in
`cli/tests/cluster/recovery.rs`.

**Cost.** None.

**Review.** The test fails if an address is looked up only among the members that are not retired.
