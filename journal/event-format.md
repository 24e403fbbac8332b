# The format and the store of events

**Decision.** Events are stored as Kafka's record batches, the same bytes on disk and on the wire.

## The problem

Each event is written once and read by up to 300 groups, many through Kafka clients. Work done for
each event on a fetch is multiplied by that. And events arrive on a shard's thread, where waiting for
a disk would delay commits.

## One format

Events are encoded when they commit, as Kafka record batches, and those bytes are stored and sent.
A format of our own would need less header than 61 bytes, and a Kafka fetch would then have to encode
and checksum everything again. We did not build one. With a 14-byte key and a 300-byte value, an event
takes 384 bytes alone and 326 in a record batch of 16.

The codec is our own, so that it encodes straight from an `Event` and keeps repeated header names,
which `kafka-protocol` holds in a map. Tests have that crate decode our bytes and encode them again,
and the result is identical.

Kafka's checksum leaves out the first offset. So the store checks offsets for continuity on each disk
read, and a client should too.

## The store

An append encodes into a buffer of its own, which all tailing consumers share. When 32 MiB is
unwritten, a *sweep* on another thread writes it all and evicts what the previous sweep wrote. This
rule stands in for per-partition buffers and a cache policy: a quiet partition holds no buffer, and a
hot one gets memory in proportion to its traffic. If the sweeper falls behind, appends do its work.

Files are opened for each write or read. A sweep visits every partition in turn, so a cache of
descriptors smaller than their number would always miss (argued, not tried).

Nanoseconds for each event, on one thread with the system allocator, as the median of three runs of
two million events (`a3daaec`, `examples/event_costs.rs`). The machine was busy (load average up to 36),
and runs differed by up to twice.

| partitions | events in an append | append | first read of the tail | sweep | read back | decode | peak memory |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 512 | 1 | 423 | 562 | 820 | 176 | 329 | 64 MiB |
| 4,096 | 1 | 452 | 437 | 1,107 | 135 | 209 | 65 MiB |
| 512 | 16 | 155 | 31 | 318 | 118 | 220 | 67 MiB |

Reading back came from the page cache, and includes the checksums. At 250,000 events a second, appends
take about a tenth of a core, and sweeps a fifth.

We expected the checksum to dominate an append, and tried `crc-fast` in place of `crc32c`. Appends took
473, 500 and 143 ns in the three rows, which is no better; decoding took 171, 187 and 131. That did not
seem worth a second checksum library.

An append no longer has a buffer of its own, and the checksum did matter in a real node:
see [tails.md](tails.md).

Durability, holes and retention came later, and are in [history.md](history.md).
