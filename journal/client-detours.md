# A client's way round a broken link

**A client that suspects a leader for a second searches for a node that can reach it. That node copies the bytes of
its connections, and TLS runs from end to end. The client returns to the direct link once that answers.**

## The problem

A library sends each call straight to its leader. If only that client's link was broken, the cluster had no reason to elect
another, and the calls failed for as long as the cut lasted. [Bug 3403](bugs/bug-3403-client-cut-from-a-leader.md) has the figures, and says why
forwarding calls and moving leaders were rejected. Copying bytes is one rule for calls, tails and groups, and leaves retries and dates alone.

## The opening

Only the last was built. The others were rejected by argument.

| option | why not |
|---|---|
| The relay that [nodes use](broken-links.md) | It ends TLS, and connects with its node's certificate. A client would gain a node's rights, and the relay would see its data. |
| Log in, and then run TLS inside TLS | The Rust library and the node write records straight to a socket on their hottest paths. Every byte would be encrypted twice. |
| Log in, and then drop the outer TLS | Neither asyncio nor Node gives a socket back from its TLS. |
| **Log in and ask on one connection, and claim the detour on a second** | It costs one more connection. Each library then runs its usual TLS and login on a plain socket. |

The claim is in the clear. Whoever copies it from the wire within its three seconds gets one TCP connection to a member's port, and must still log in there.

The member sees the other node's address. Passing the client's on would need a channel that the member trusts. So the other node's audit log has the
client's address, with the address and port that the member's log shows.

**The other node marks each connection with a first byte.** Without that, the member counted it under that node's address, which is a peer's. With room for 512 pending logins,
600 silent detours closed a connection from the peer's own address, and 600 direct connections did not. They also shared the peer's queue for TLS handshakes.

- Marked logins have a bound of their own, and their own queues. A bucket for each address within the one bound would have given a user of forty nodes forty shares.
- A connection counts as direct until its mark arrives. So the member looks for the mark before it counts, and the other node opens only 32 at once to each member.
- Anybody can send the mark. It gains them the smaller bound, in which they push out their own logins first.

## When to take one

A first design raced a detour against each dial. On paper it failed twice. A cut on an open connection shows only when that is closed, after 2.4 s for a
pipeline and 10 s for a tail. And a dial succeeds at a proxy that accepts and then says nothing. So the search is apart from the dials:

- It begins once a *leader* has been suspected and silent for a second, in a round of refreshes. An election takes less, so a node's death usually costs the survivors no handshake.
- It asks the node itself for a description, first by a detour and only then directly. In the other order, a node that woke between the two would get a needless detour.
- The direct link gets twice the time that the detour took, so that a node that is slow for everybody is left alone.
- A change of the way closes every connection and dial to the node. That is all that calls, tails and groups know of it.

## What a search may cost

**Without a ration, searches turned an overload into a collapse.** On [forty overloaded machines](runs/forty-machines-old-and-new.md#on-bad-hosts), each of 2,500 clients suspected most leaders now and then, and searched for all of them at once.
The new connections took the packets that calls needed, so the suspicions never ended.

| rule | commits a second | the runs between, with no detours | new connections a second |
|---|--:|--:|--:|
| A search for each leader that is suspected twice, 0.5 to 3.5 s apart | 314, 421 | not run | over 50,000 |
| One search at a time. Three may find nothing, and then one in 10 s. | 140,000, 138,000, 162,000 | 195,000, 219,000, 172,000 | 1,300 to 2,800 |
| **That, and only after a second in which the leader sent nothing** | 202,000, 152,000 | 180,000, 170,000 | 1,600 to 1,800 |

The hosts varied by more than the last row's difference, so a smaller cost is not ruled out. With no detours, all clients together opened about 400 connections a second.
A search that finds a detour is free, so a client with many broken links still gets round them all.

## Costs and limits

- Each connection by a detour takes two handshakes and a hop. Its bytes do not count in the other node's budget for bulk bytes.
- The return interrupts the calls in flight. They are retried under their IDs, but a group's reset or deletion is then unknown.
- While a dead node stays a leader, as with no majority, each waiting client asks up to three nodes every 10 s. A link that breaks meanwhile waits its turn.
- If a client's open pipeline works and only its new connections are blocked, the node is never suspected for long. A new tail then gets no detour.
- A client needs a seed that it reaches. A node that leads nothing gets no detour, so the status still shows it as unreachable.

## Tests

They are the conformance suite's `cut_links`, and `security::detours` on real processes. The first version of the former had three replicas, and passed too quickly:
a node that was cut from all of its clients counted its retransmissions as packet loss, and gave up its leaderships. With one replica, only a detour gets past.

With debug builds on a busy machine, all libraries' calls, tails and members had gone on about 2 s after each cut.
The case repeats a call that runs out of time, under its ID, so that a slow machine cannot fail it.

Failover showed no clear change. With three nodes and 1,000 clients, writes paused for 377 ms without detours and 205 with them after a kill, and for 240 and 213 after a freeze. Each is one run.
No run has tried a node that upgrades while it carries detours, a removed member, or the cap of 4,096.
How much a detour carries was not measured.

## A second reading

It found no bug. The clusters had three nodes in network namespaces, on a busy machine. Security was off, but in the tests. Each trial is one run.

| trial | result |
|---|---|
| One replica, and a cut at one leader. The other nodes were killed, stopped and frozen under calls from all five libraries. | Of 42,000 adds, each to its own key, none was doubled, no confirmed one was lost, and none of the 9,339 that were not attempted had committed. |
| The same kinds of faults under `kore bench orders` | It verified 124,614 updates, and its clients returned to the mended link. |
| No cut. A leader was frozen for 1.5 to 7 s, and killed. Then all nodes were stopped for nine tenths of the time. | A few seconds after each, or at once after the last, none of 100 Rust clients was on a detour. |
| Requests for node 0, the node itself and unknown nodes, and a late claim | All were refused. |
| 200 detours that wrote to a frozen member | The relay's process grew by 2 MB, and its sockets held 1.2 MB for each. Most was on the client's side, which only the kernel bounds, as for any client. All was freed when they closed. |
| Links slowed from 800 to 100 Mbit/s under a replay | The p99 was 526 ms with the bulk budget's new floor, and 1,368 ms before. In both, one node's link stayed full for the 25 s. |

The three mutants, planted together, each failed its own test. `cut_links` passed ten times without repeating a call, twice with everything on one core. The four tests on real processes passed twelve times.
No test now bounds the time that a detour takes by less than 60 s. Those of `security::detours` still fail if a process stalls for the three seconds that a claim may take.
