# Bug 3403: a client does not route round its broken link to a leader

**A client that cannot reach a leader now goes [through another node](../client-detours.md). Its calls used to fail, with no wrong answer.**

- **Found by** a review of the documented limits.
- **How it showed.** One node of three dropped all packets from clients, and still reached its peers. In each of the five libraries, 4 of 12 puts then failed, in two rounds of five seconds.
  They were unknown if they had been written to an open connection, and otherwise not attempted. All 12 committed before the cut, and after it.
- **Cause.** A library sends each call straight to the leader. It waits for another when that one is silent, and the cluster has no reason to elect one.
- **Tests.** `a_client_commits_at_a_leader_that_only_other_nodes_reach` failed without the fix. The conformance suite's `cut_links` covers all five libraries.

The second option below was built in the Rust library, and not kept. A call that had found no leader for 1.5 s went to another node, without `direct`. The test then passed. In one run on three nodes with one replica:

- A put across the cut committed after 2.4 s. A fetch still failed, and so did a retry under an ID that was kept for 25 s.
- With the leader frozen, the second put ended as unknown. Without the change, it was not attempted.

The code also shows that a node ignores the date of a copy that is not `direct`. That date is what keeps [a delayed retry](bug-3152-brief-id-and-a-fast-clock.md) from being applied twice. So the change would have to leave out chosen IDs, as well as tails and groups.

The other two options were weighed by reading the five transports:

| option | verdict |
|---|---|
| Move the leaders | Any one client with a bad route could then move every other client's leaders. |
| Send the call to another node, without `direct` | Today a call that finds no leader is not attempted. It would often become unknown, in every real outage, since a client cannot tell that from a cut link. Tails and groups need rules of their own. |
| Have another node relay the connection, [as nodes do](../broken-links.md) | Chosen, since it leaves the retries alone. A node's relay acts with its certificate, so clients got an opening of their own. |
