# Bug 3403: a client does not route round its broken link to a leader

**Calls for a leader's partitions fail while only the client's link to it is broken. This is open, and gives no wrong answer.**

- **Found by** a review of the documented limits.
- **How it showed.** One node of three dropped all packets from clients, and still reached its peers. In each of the five libraries, 4 of 12 puts then failed, in two rounds of five seconds.
  They were unknown if they had been written to an open connection, and otherwise not attempted. All 12 committed before the cut, and after it.
- **Cause.** A library sends each call straight to the leader. It waits for another when that one is silent, and the cluster has no reason to elect one.
- **Test.** `a_client_commits_at_a_leader_that_only_other_nodes_reach` is expected to fail. It covers the Rust library.

The second option below was built in the Rust library, and not kept. A call that had found no leader for 1.5 s went to another node, without `direct`. The test then passed. In one run on three nodes with one replica:

- A put across the cut committed after 2.4 s. A fetch still failed, and so did a retry under an ID that was kept for 25 s.
- With the leader frozen, the second put ended as unknown. Without the change, it was not attempted.

The code also shows that a node ignores the date of a copy that is not `direct`. That date is what keeps [a delayed retry](bug-3152-brief-id-and-a-fast-clock.md) from being applied twice. So the change would have to leave out chosen IDs, as well as tails and groups.

The other two options were weighed by reading the five transports:

| option | why not yet |
|---|---|
| Move the leaders | Any one client with a bad route could then move every other client's leaders. |
| Send the call to another node, without `direct` | Today a call that finds no leader is not attempted. It would often become unknown, in every real outage, since a client cannot tell that from a cut link. Tails and groups need rules of their own. |
| Have another node relay the connection, [as nodes do](../broken-links.md) | This is the best, and leaves the retries alone. But a relay acts with its node's certificate, so it cannot serve clients as it is. It needs a new opening in the protocol, a login before the relay connects, and the client's address passed on for the audit log. |

## The relay was built, and is held back

Commit `24c98825` has it in all five libraries, with its design in that commit's journal, under "client-detours". A client logs in at another node and names a member.
That node copies the bytes, and TLS runs from end to end.

**It gets round the limits on each address's logins.** The member counts a relayed connection under the relaying node's address, which is a peer's.
So any user with a token and no quota can push out that peer's own pending logins. By the code, it also shares the peer's queue for TLS handshakes.
One run had a member with room for 512 pending logins, and one silent connection from the peer's address:

| 600 silent connections from another address | the connection from the peer's address |
|---|---|
| straight to the member | stayed open |
| relayed to a third node | stayed open |
| relayed to the member | was closed |

A real peer's handshake is brief, and no run tried to make one fail. A quota of 5 connections held the user to 5 relayed ones.
To fix it, the relaying node could send a first byte that marks the connection, and the member count marked ones apart from that address's own.

Failover showed no clear change. These are the pauses of writes in ms, with three nodes and 500 updates a second. Each is one run on a busy machine, and no update failed.
The two builds had different profiles and bases.

| fault | clients | without | with |
|---|--:|--:|--:|
| kill | 8 | 181 | 144 |
| kill | 1,000 | 377 | 205 |
| freeze | 8 | 157 | 235 |
| freeze | 1,000 | 240 | 213 |

These remain before a release:

- Those pauses are shorter than the 500 ms after which a client searches for a relay. So what searches cost is not measured. That needs a dead node that stays a leader.
- One conformance run paused for 1.3 s in TypeScript and 1.2 s in blocking Python. An earlier one without the relay had at most 594 ms. The cause is not known.
- If a client's pipeline works and only its new connections are blocked, a new tail gets no relay.
- No run has tried a relaying node that dies or upgrades, a removed member, or the cap of 4,096 connections.
