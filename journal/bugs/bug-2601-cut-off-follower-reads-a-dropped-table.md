# Bug 2601: a replica that was cut off served a dropped table's pages

**This is fixed. A follower serves a page of a snapshot only to its leader.**

**Found by.** An independent test of the core, on real processes. No release had it.

**How it showed.** A scan is open, its leader is cut off, and the table is dropped through the others. The cursor still got every row at the node that was cut off.

**Cause.** Since [bug 1103](bug-1103-new-leader-ends-scans.md), any replica that held a snapshot served its pages to anybody, with no quorum.

**Fix.** A client's page goes to the leader, whose read a quorum confirms. A leader that lacks the snapshot then asks its followers with the option `unconfirmed`, and they serve only such requests.

**Cost.** A scan's pages need a majority again, as they did before.

**Test.** `a_replica_with_no_majority_serves_no_page_of_a_snapshot`.
