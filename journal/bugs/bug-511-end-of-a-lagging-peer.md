# Bug 511: a page from a peer that lags ends too early

**A page that a replica reads from a peer now ends no earlier than that replica does.**

**How it showed.** A fetch asked the leader for an offset that only a follower still had, just as that follower woke from a pause. The page's `end_offset` was before an event that had been acknowledged.
A reader that goes on until `next_offset` reaches `end_offset` would stop early, and believe that it had read everything.

**Cause.** A replica [catches up](bug-003-stale-replica-reads.md) before it serves a reader. But it reads a hole, or [an offset before its start](bug-497-starts-that-differ.md), from a peer, which need not have caught up.
It passed on that peer's end. A replica that has been away is the likeliest to have kept old events, and to lack new ones.

**Fix.** The page has the later of the two ends.

**Test.** `a_page_from_a_peer_that_lags_does_not_end_before_an_acknowledged_event`, in `cli/tests/cluster/kafka/starts.rs`.

**Cost.** None.
