# Bug 9: tails stalled and fetches failed while a partition moved

**A tail leaves a replica that is moving away, and a new replica fetches old events for its readers during a move.**

**How it showed.** During a drain, an HTTP tail on the drained node got only keep-alives. When all three replicas moved,
`kore stream fetch` of old events failed.

**Cause.** A leaving replica is out of the Raft group but stays until the new ones have every old event, and it went on
serving. The Rust client asked only the new replicas, with direct fetches, which did not read from peers.

**Fix.** A subscription stops a partition whose replica is a leaving follower, and relays it from the same offset if the
reader is not direct. A fetch there fails to [catch up](bug-003-stale-replica-reads.md), and is forwarded. While a partition
moves, a direct fetch may read from a peer.
A replica that ends before a backup's cut gives the backup the events that it has.

**Test.** `readers_get_old_and_new_events_while_a_partition_moves_to_other_nodes`, in `cli/tests/cluster/stale_replicas.rs`.
For backups, `a_replica_that_ends_before_the_cut_gives_the_events_that_it_has`, in `backup/src/protocol.rs`.

**Cost.** None.

**Review.** An independent review found that a replica checked its epoch only after it had read a backup's events, so one that
joined the cut's history during the read could give events of its old one. It now checks before and after. That race has no test.
