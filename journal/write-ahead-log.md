# The write-ahead log

**Decision.** The log is written directly into zero-filled segments, with a checksum in every block.

## The problem

A commit waits for two rounds of syncs, so the log's latency is paid twice by every update, while a
node writes 150 MB/s. And after a crash the log must know whether its broken end was ever
acknowledged: dropping a torn flush is routine, and dropping a synced one loses a payment.

All figures are from a 32-core virtual machine with ext4 that other builds were using (load average
3 to 17), so compare within a table and trust no small difference.

## How to write

First, a throwaway C loop of `pwrite` and `fdatasync`. Median µs for one flush, as the median of three
runs of 500 to 1,000 flushes:

| file | 512 B | 4 KiB | 64 KiB | 256 KiB | CPU µs at 256 KiB |
|---|--:|--:|--:|--:|--:|
| appended, buffered | 217 | 315 | 435 | 602 | 353 |
| appended, direct | 227 | 258 | 285 | 364 | 88 |
| `fallocate`, buffered | 153 | 309 | 329 | 540 | 210 |
| `fallocate`, direct | 145 | 217 | 256 | 316 | 79 |
| zero-filled, buffered | 154 | 151 | 191 | 281 | 108 |
| zero-filled, direct | 147 | 132 | 183 | 212 | 45 |

That leaves out what the zeroes cost. So then the real log (`40e9fec`, `examples/flush_latency.rs`),
offered 150 MB/s for 5 s with segments being prepared beside it. Latency in ms from when a chunk was
due, as the median (and range) of three runs. The buffered and `fallocate` rows were one-line patches
and were not kept.

| segments | one log, p50 | p99 | three logs on one disk, p50 | p99 |
|---|--:|--:|--:|--:|
| **zero-filled, direct** | 0.28 | 1.2 (0.6-10) | 1.2 | 7.5 (5.3-8.9) |
| zero-filled, buffered | 0.31 | 19 (9-21) | 0.48 | 48 (31-52) |
| sparse, direct | 0.34 | 3.0 (2.8-9.2) | 0.75 | 6.0 (4.5-8.5) |
| `fallocate`, direct | 0.48 | 4.0 (3.0-6.8) | 0.89 | 11 (6.5-87) |
| sparse, buffered | 0.71 | 3.7 (2.8-24) | 1.2 | 22 (6.2-40) |

We write directly, into zero-filled segments when a thread has prepared one and into sparse ones when
not. `fallocate` bought nothing over a sparse file. Where direct writes are not offered, the log is
buffered and pads to 4 KiB.

Two guesses were wrong. Zero-filling through the page cache looked nearly as good in the first table
and has the worst tail in the second, probably because flushes queue behind one sync of 32 MiB. And
zero-filling is no clear win when three nodes share a disk: it doubles the bytes written, and sparse
files did as well or better. Recycling trimmed segments will remove that cost, and the format allows
it, as a block is valid only at its own address.

## What to write

These choices are argued, not measured.

**A checksum in every block, not one for each flush.** It costs 3.1% of the space. In return a read of
one Raft entry from a chunk of many megabytes verifies only the blocks that it touches; recovery can
recognise a later flush from any one of its blocks, however much is destroyed before it; and since a
client's bytes never lie where a trailer does, a value cannot pose as a flush, with no secret salt.

**Padding to the device's logical sector.** Rewriting a half-full sector, as many databases do, stakes
synced data on the write being atomic. Padding to 4 KiB would cost an idle node 3.5 GB a day, against
0.44 GB at 512 bytes. A drive that emulates 512-byte sectors and damages their neighbours in a power
cut breaks our assumption; the checksums then cut the log short, and it is an old or a damaged disk.

**A flush may overrun its segment.** So a segment is left exactly when it is full, rolling needs no
closing record and no extra sync, and a chunk of any size fits.

**A manifest.** Without one, a deleted last segment looks like a shorter log. It also holds the
"damaged" mark, which must be durable before the evidence is cut away.

**Two passes at start.** A node must know whether its log is damaged before it replays it. For 750 MB,
with one log running, the first pass took 0.5 to 2.0 s from disk, and the second 0.2 to 0.4 s from the
page cache. A log larger than memory is read from disk twice.

How many logs a node should have, and flushes that overlap, are in [flushes.md](flushes.md).

## How it is tested

On the memory disk, where a small flush costs 0.27 µs with 64 KiB segments and 1.9 µs with 4 KiB ones.
Property tests stop the process at every step, and cut the power or leave it on; others harm any file.
One long run passed 20,000 cases of each crash property and 200,000 of damage.

Fifteen bugs were planted in storage one at a time, such as a sync left out, or the mark saved last.
The first tests (`40e9fec`) missed four: a checksum that ignored the address, the mark saved last, an
overrun left unblanked, and a read of the identity that did not sync its directory. `c838b71` catches
them.
