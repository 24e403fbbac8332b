# Speaking Kafka's protocol

**Decision.** Kafka's requests become ordinary batches and reads. An idempotent producer's sequence is a row
that its batch compares and sets.

## The problem

Hundreds of consumer groups already run Kafka's clients, and should move by changing an address. Those
clients assume much that Kore did not have: sequence numbers, the producer's own timestamps, record
batches of 10,000 events, and brokers that know every leader. None of it may slow a native batch.

The choices below are argued unless they have numbers. Rivals were not built, except as noted.

## Idempotent producers are made of ordinary batches

A new kind of part, checked by every replica as Kafka's log does, would have touched the hot path. So a
producer's progress is a row, on the partition of its events, which the batch compares and sets. The
batch's request ID is made from that step, so a retry gets the first offsets. Checkpoints, transfers
and expiry needed no change.

The catch is that a rejection is final for its ID. A record batch that comes too early must therefore
never be run, and those for one partition go one after another. Different partitions go side by side.

**A wrong guess.** We first answered `UNKNOWN_PRODUCER_ID` whenever there was no row and the connection
had seen no failure. A review found that a second record batch can overtake the first when leadership
moves. The client then numbers both anew, and the first may be appended twice. A producer's ID now
holds its time of issue, and a young one is never called unknown (`8c18a49`). That left the race open for a
producer that is a day old, which [kafka-producers.md](kafka-producers.md) closes.

## Long record batches stay whole

librdkafka sends up to 10,000 records at once, and a batch had at most 4,096 parts. Split in three,
they could be interleaved with other writers' events, and the client computes each offset from the
first. So events that all name one stream partition, and take one lock, may number 65,536.

## Two times for an event

The index and retention need a time that only rises, and a producer's does not. The header of a stored
record batch keeps the time of the commit, and each record's delta leads from it to the producer's. So
a fetch still does nothing for each event, and a native event grew by one byte in the log.

**A wrong guess.** We thought that a look-up by time could start a little before where the index of
commit times points, since a producer's clock is about right. An independent review set one 30 s ahead,
and the answer skipped 1,700 records with no error. Any fixed margin fails for some clock, and a scan of
the whole partition is too slow. So each record batch, index entry and segment now has the greatest
timestamp in it, and a search reads only what those do not rule out. It costs 8 bytes for each 64 KiB.

## Negative offsets are stored

KafkaJS resets a group by committing -2 or -1, and `fetchOffsets` with `resolveOffsets` reads the number
back to tell which end was meant. Deleting the position would have been simpler, but Kafka's word for no
position is -1, so a reset to the earliest would have resolved to the latest. The number is therefore kept,
and only native readers see it as no position.

## Lengths are not believed

The codec checks a list's length against the bytes that remain. But a 100 MiB request of empty names
still asks for gigabytes. It is now given a buffer that seems to end after 512 KiB of structure, with
strings and records not counted. Reading our own code, we also found a topic's name being copied for
each partition of a fetch, which a 10 MiB name would have made fatal.

## Measured

At `8c18a49`: three nodes, 512 partitions and the clients, on one 32-core VM with other work paused.
Values have 300 bytes. CPU is that of the Kafka threads of all three nodes. Each figure is one short run.

Producing 500,000 events, timed with the client's start:

| client | partitions | events a second | CPU for each |
|---|--:|--:|--:|
| Java, idempotent | 1 | 62,000 | 2.6 µs |
| Java, not idempotent | 1 | 59,000 | 2.9 µs |
| Java, idempotent | 512 | 251,000 | 1.7 µs |
| kcat, LZ4 | 1 | 378,000 | 0.7 µs |
| kcat | 512 | 630,000 and 528,000 | 3.5 and 4.0 µs |
| kcat, idempotent | 512 | 533,000 and 441,000 | 1.4 and 2.2 µs |
| kcat, one request in flight | 512 | 311,000 and 292,000 | 1.6 µs |

Idempotence costs nothing that shows. The last row stands in for a connection that runs one request at a
time: librdkafka sends one for each partition, so running them side by side nearly doubles its rate. The
first row is the cost of the relay: Java's record batches have 16 KiB, and each waits for the commit of
the one before. A slower disk would lower it in proportion, and a larger `batch.size` would raise it.

A producer that spreads 20,000 events a second over 512 partitions sends nearly each one alone. That
took 90 and 120 µs of the Kafka threads for each, over half of it in the kernel, and 300 and 430 µs of
the other threads.

Consuming:

| who | what | CPU for each delivery | delay |
|---|---|--:|---|
| 10 of librdkafka | the main job at 25,000 a second | 1.2 µs | p50 12 ms, p99 21 ms, from the commit's timestamp |
| 300 of librdkafka | the same, each with a thirtieth of the partitions | 2.6 µs | p50 12 ms, p99 26 to 29 ms, likewise |
| 4 of Java | the same, each with all partitions | 2.6 µs | not measured |
| 100 of librdkafka | one partition, 20,000 a second | 0.2 µs | p50 11 ms, p99 26 ms, from the producer |
| 1 kcat | a replay of 3.5 million, at 1.75 million a second | 0.3 µs | |

With the 300, the writers' p99 was 11 ms. The first and third rows are from one run, in which it was 9 to
14 ms in each of five samples, but 143 ms over the whole. Four JVMs started during that run, and we did
not prove that they were the cause. With them started beforehand, beside six of librdkafka and a replay
from the start, the writers' p99 was 8.8 ms and a consumer's 31 ms. We have not tried a higher rate.

## Under faults

Java and librdkafka produced idempotently to five nodes of a debug build, on a busy machine, while a
node was killed or paused every two seconds or so, and now and then all were killed. In five runs of
30 s and some 220,000 events each, a consumer group found every event once and in its producer's order.

In four runs, librdkafka reported up to nine events as delivered without their right offset. We looked
into three, and in those it gave no offset at all: a record batch had timed out here but committed, and
the client took the success of the next for its answer.
