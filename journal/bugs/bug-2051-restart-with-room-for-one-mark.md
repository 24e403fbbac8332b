# Bug 2051: a follower that restarted with room for one mark stopped reads

**On a full disk, a node sends heartbeats that claim nothing until it has learned the time, however many marks it has saved.**

**Who found it.** An independent test of the fix of [bug 478](bug-478-no-room-for-the-log.md).

**How it showed.** One node was down. A follower restarted on a full disk, with its log's reserve spent. With no byte free, or with 8 KiB, the leader served gets. With 4 KiB it served none.

**Cause.** The node sent those heartbeats only if its first mark found no room. If that one fit and the next did not, its one heartbeat could go unanswered. It then never learned the time, and could not check its leader's.

**Fix.** It also sends them for as long as it has no time.

**Cost.** None.

**Test.** `a_replica_that_restarts_with_little_room_still_helps_to_serve_reads`.
