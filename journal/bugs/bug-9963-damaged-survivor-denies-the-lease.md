# One damaged survivor of a lost site blocks its promotion

**Open. A node must not deny a lease by a map that is older than the lease.**

- **Found by** an independent test of the fix of [bug 9403](bug-9403-promotion-after-a-bare-forget.md), on real processes.
- **How it showed.** The site lost power, and one node returned without its log and checkpoints. `promote --site-is-lost` failed with "not known to need a site lease".
- **Cause,** by reading. The node answers from an old map, which has no lease. The standby takes that for a bare `forget`.
- **Fix.** One attempt failed, and was undone: the node said nothing while its map had the version with which it had started. It still denied the lease, and why is not known. Asking the control group was rejected: a node that is cut off from it after a real `forget` may still serve, and its silence would let both sites commit. Left to try: the standby ignores a denial by a map older than the first that it saw with the lease.
- **Test.** `a_survivor_that_has_lost_its_log_does_not_block_a_lost_sites_promotion` is expected to fail.
