# Who coordinates the batches of a hot home

**Decision: the leader of a participant does, and sends home only the Decide.** Clients learn that a
home is hot from its own answers. The protocol is in [commit.md](../docs/commit.md#a-hot-home).

## The problem

On separate machines the hot partition's leader held 15,000 to 24,000 batches a second, and the job
needs 75,000. For each batch it took a packet from a client, sent one back, and handled ten more messages
with the participants. More nodes did not help, because all of that falls on one thread. A leader that
only logs and applies Decides had been measured at 146,000 a second.

## Options

| | what is left on home's leader | round trips added | |
|---|---|--:|---|
| Home coordinates | everything | 0 | Still used while a partition is not hot. |
| Other nodes forward batches to home in bulk | every message with participants | 1 | Argued, not built. It saves only the client's two packets. |
| **A participant's leader coordinates** (`d42b6f6`) | Decides, in bulk from each node | 1 | Built. |
| Split the hot merchant over partitions | a share | 0 | Not open to us: its events must keep one order. |

The log's commands and the commit point are the same either way, so recovery did not change. What is new
is that home cannot know whether a coordinator has given up on an attempt. That needed rule 13, and we
extended the model before the code. The model found a stale session that a new coordinator could take up.

## What it bought, and what it costs

| | hot batches a second |
|---|--:|
| before, on separate machines | 15,000 to 24,000 |
| twenty four-core VMs | 57,000, at about 9 µs of the leader's thread for each |
| ten eight-core VMs, `d30471e` | 70,000, with no failed update |
| forty eight-core VMs | 75,000, with 0.03 to 0.14% of them failing: see [forty-machines](runs/forty-machines.md) |

On three nodes on one machine at 130,000 updates a second, an update cost 147.5 to 148.1 µs with remote
coordinators and 145.4 to 146.5 without. The hot merchant's updates take one more round trip. So it is used only
above 4,000 batches a second, and not always.

## Overload

Three designs collapsed before one held. Each sent home more work just when it was slowest.

1. **A batch whose votes were late went home instead.** On a cluster that was merely slow, all of them
   did so at once (`eb23e5a`).
2. **A fixed window for each session.** Small ones refused batches on a slow network while home had time
   to spare (`fb6ad8d`). Large ones let a queue form at home that outlasted the attempts' timeouts.
   Participants then asked about every intent ten times a second. Clients' hints lapsed because
   home was too busy to renew them, and they sent it all their batches.
3. **A congestion window with a slow start** (`4e795a2`), with inquiries that take turns, and hints that
   last until home has answered. That ended the collapse, but failed rule 12's test: batches that
   waited for a silent participant filled the small window.

The window now applies only after a late answer (`d30471e`). Ten eight-core VMs were offered 100,000 updates a
second, with 70,000 on one partition. Each figure is one verified run.

| | committed a second | failed |
|---|--:|--:|
| fixed window | 29,421, and 40,119 on other hosts | most of the hot merchant's |
| slow start | 98,851 | 7,286, all in the first 14 s |
| only after a late answer | 99,472 | 0 |

With the slow start, we also offered 110,000 a second to the hot partition, which took 57,000. The other
merchants lost 132 of about 292,000 updates, and their p99 was 327 ms.

## Wrong guesses

- **That a window which bounds home's memory also protects its time.** It has to follow how fast home is just now.
- **That falling back to home is the safe choice.** It is safe for atomicity, and the worst choice for load.
- **That the followers of a hot partition have little to do.** They apply all of it and serve its readers, so
  the planner now counts them too (`e54033f`).
