# A get in one round trip

**The client counts the quorum.** It asks the leader for the row and, at the same time, a follower for its
term. That takes an update from six round trips in series to five, with no clock and no lease. It costs
packets, so nodes invite it only while they have some to spare. No design for a batch in three was built.

## The problem

With `--network-delay`, an update's median rose by six times the delay: two round trips for the get and four
for the batch. The get's second is ReadIndex, in which the leader asks a follower whether there is a later
term. A lease would save it, but a paused machine defeats a lease.

## The rule

ReadIndex needs a quorum to have been in no later term at some time after the read began. Nothing says that
the leader must be the one to ask, or that the answers must come after the read reached it. So the leader
skips that round and nothing else: it must have applied an entry of its own term and all that it had
committed when the get arrived, and it waits for intents as before. It then sends the row with its term and
its voters, and `model/src/read_quorum.rs` says whether the followers' reports confirm it.

- **Membership.** The quorum is of the leader's voters, and of the outgoing ones too in a joint change.
  The client's map only suggests whom to ask.
- **Probation.** A replica that may have forgotten a term refuses to report one.
- **Clones.** The first design missed this. Messages between nodes pass only if each has accepted the other's
  process, and a client's question goes round that fence. A frozen leader whose clone has helped to elect
  another could be confirmed by a follower that missed the election. So both answers name the processes that
  their nodes talk with, and must agree about the two.
- **Falling back.** If a follower refuses, knows of a later term, or takes twice as long again as the leader
  did, the client sends a plain get, and passes that follower over for a growing time. That get takes up to
  five round trips. Having the leader always run ReadIndex as well would bound it at two, but would save no
  packet between nodes, and was not built.

The simulator holds a confirmed get to the time from its sending until the leader's answer. Besides the
library's gets, it sends some to every host that believes that it leads, and asks every host for its term.
2,000 seeds passed. `sim/tests/sim/fast_gets.rs` has the frozen leader, the old disk and the clone, and the six
mutants of `xtask/mutants/reads.toml` are caught. The one for joint membership is caught by a unit test, and
was not tried against seeds. The fault suite's nodes run with `--fast-gets on`.

## Round trips

Ten local nodes with 120 partitions on a four-core VM, at 200 updates a second, `2a053a4`. Each row is four
VMs, and every run was verified. The slope is from 10 to 40 ms.

| | median with 10 ms added | with 20 | with 40 | slope |
|---|--:|--:|--:|--:|
| `--fast-gets off` | 63-65 | 123-124 | 243-245 | 5.9-6.1 |
| `--fast-gets off`, `--uniform` | 63-67 | 122-129 | 243-252 | 5.9-6.2 |
| default | 52-56 | 102-105 | 202-204 | **4.9-5.0** |
| default, `--uniform` | 53-63 | 103-116 | 202-210 | **4.9-5.0** |

No home is hot at that rate. A batch for a hot home takes one more, and a busy node's gets take two again, so
at full load an update still takes six or seven.

## Where it pays

Ten four-core VMs, with the hot merchant, before connections between peers were shared. One run of 8 s each.
The bare round trip was about 2.5 ms at the first two rates.

| updates a second | `--fast-gets` | p50 / p99, ms | a node's packets a second | a load machine's | server CPU, µs |
|--:|---|--:|--:|--:|--:|
| 2,000 | off | 21.5 / 49 | 21,000 | 4,000 | 2,915 |
| | on | **19.2 / 41** | 17,000 | 5,000 | 2,821 |
| 15,000 | off | **31.2 / 55** | 48,000 | 14,000 | 543 |
| | on | 37.6 / 76 | 48,000 | 19,000 | 595 |
| 50,000 | off | **112 / 273** | 77,000 | 38,000 | 275 |
| | on | 123 / 280 | 87,000 | 50,000 | 288 |

A quiet node saves its ReadIndex for every get, so it handles no more packets. A busy one shares that among
many gets, and a client's question shares nothing. So a node says that it has capacity below 3,000 socket
reads and writes a second for each core and 40% of its CPU, and that it has none above one and a half times
either (`server/src/shared/load.rs`). The first figure comes from these runs alone, and a faster network could bear
more. The second is a guess. With the default, 4,000 updates a second on those VMs had about one report of a
term for each get, and 100,000 on twenty left the load machines' packets as they were without it.

We had meant to switch it on only where the network is slow. That was left out, as a quiet node on loopback
has nothing better to do with the packets. Runs on one busy 32-core machine were too noisy to tell on from off.

## A batch in three round trips

A batch's four are: to home and back, the Prepare and its vote, and two rounds of replication. None of these
was built.

- **Parallel commit** saves a whole one. It was [built and removed](parallel-commit.md), as it lets one
  partition's outage stop the streams of others.
- **The client sends the Prepares** as it sends the batch, which saves half of one. It adds two packets from
  the client for each batch. And a Prepare belongs to an attempt in one term of home's leader, which is how
  an intent with no record can be aborted, so a client could not make one without new rules for that.
- **Followers answer the coordinator,** or the client, which saves half of one each time. But a vote and a
  verdict come from applying the entry, which a replica does only once it is committed. Leaders would have to
  work them out ahead of the log, behind other entries that may yet be lost.

So four in all needs two changes to the commit rules, each for a tenth of the latency, and both add packets.
Like this one they would have to be off under load, where the wait is longest.
