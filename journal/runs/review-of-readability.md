# An independent review of readability

**The result.** A reader who knows Raft and Kafka followed the docs of `7fcc41c` without the glossary, and
found each of five mechanisms from the tour's table, with no search. Two of its rows showed only half of the
mechanism, and some words were used before they were explained. Those are fixed. The renaming that came
before changed no format on disk.

## Finding things

The reader had the README and the pages on architecture, commit, guarantees and storage. Each mechanism
was allowed ten minutes, and each took less than one.

| where | did the files that the tour named show it? |
|---|---|
| a read is confirmed | Yes. |
| a snapshot is installed | Half. They install the metadata and fetch the data. `shard/checkpoints.rs` installs the data. |
| a dead node is detected | Half. The failure detector is for a node that is silent. A killed process is noticed in `system/mod.rs`, by its closed connection. |
| load is shed | Yes. |
| a fetch is woken | Yes, though the fetch itself waits in `fanout/fetch.rs`. |

The second gap was the worst. The tour said that a failover begins after 200 ms of silence, and the README
that it is over in a tenth of a second. Nothing explained how both could be true.

## What puzzled the reader

| kind | examples | fix |
|---|---|---|
| Words used before they were explained | order update, request ID, story, receipt, add, page, push, job, neighbour, seed, ID window, `-trap`, the log's budget | Each is explained or linked where it first appears. |
| Words that mean something else in the field | batch, shard, and checkpoint beside snapshot | The tour says how each differs. |
| A rule without its reason | Why a follower's term confirms a get; what an attestor knows; why a trusted group jumps to a higher term; why a client sheds until one call in six is refused | The reason is given. |
| Riddles | "runs at the speed of one log", "One that stalls is only an offset", "skips the round, and nothing else", "leaves the batch's other keys free", "the network is short of packets", "Some copy must wake to be fenced" | Each is rewritten. |
| Stale statements | The CLI's columns say `position`; Kore has no unsafe code | Both are corrected. |

Some names were left, as they are clear in context and renaming them would touch many files. *Epoch* has
four meanings: of a node, a term, cluster time and a group coordinator. *Chunk* is a write to the log, and
also a piece of a snapshot. *Floor* is a log start offset, a counter's bound and the end of probation.
*Admission* is of requests, and also of new members. *Hot* and *busy* have a threshold in each place that
uses them.

## Checks of the renaming

| check | result |
|---|---|
| Does the trace hash notice a change? | Yes. At `f138b6d`, 200 seeds give `c81ef39ca1b3be72`. With ReadIndex's `FIRST_ANSWER_TIMEOUT` at 11 ms instead of 10, they give `f4c3e6c074b38053`. |
| Does `tidy` refuse an import from the server's `shared` to `api`? | Yes, and it names the file. |
| Does `tidy` refuse a retired word? | Yes, and it names the line and the word to use. |
| Does the new binary read the old one's files? | Yes, as follows. |

Three nodes of `39b2b1c`, with 16 partitions and a log of 64 MiB, committed 160 batches of puts, deletes,
adds and events. Each node had checkpointed every partition, and trimmed over 40 segments of its log, when
all were killed. Nodes of `7fcc41c` then started on the same directories. They gave the same bytes for
30,001 keys, of which 25,474 had rows, for 32,000 events, for a group's committed offsets, and for a retry of the
first batch. They took a new batch, and logged no warning. This was one run, without security or Kafka's
clients.
