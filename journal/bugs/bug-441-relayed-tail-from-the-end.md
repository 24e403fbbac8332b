# Bug 441: a relayed tail from the end skipped events

**A node finds the end of every partition that it will relay before it begins its response to an HTTP or plain gRPC tail.**

**How it showed.** On four healthy nodes, a reader opened an HTTP tail, got its 200, and then committed a batch. The tail never had that batch's event in the partition that its node lacked.
A node whose own replica was behind had the same fault on three nodes.

**Cause.** The node found the ends of its own partitions first, and responded. The relay found the others' ends later, which during an election could be seconds later.

**Fix.** It asks for those ends first too. If a leader does not answer in time, only that partition is stopped, so HTTP gives a 503.

**Tests.** `stale_replicas::a_tail_from_the_end_has_every_event_that_commits_after_its_response_begins`.

**Cost.** Such a response begins a round trip later, or up to 5 s later while one of its partitions has no leader.
