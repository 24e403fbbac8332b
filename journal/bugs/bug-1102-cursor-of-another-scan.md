# A cursor went on with another scan, or from a garbled place

**A cursor was only a position, so with another prefix it gave other rows, and a live one that was cut short skipped some. Every cursor now has its scan's digest and a checksum.**

- **Found by** independent tests of tables, and of what the manual admitted.
- **It showed** as 20 rows of another merchant for a client that sent only the cursor, and as 9 of 100 rows missing from a reversed live scan.
- **Cause.** Nothing tied a cursor to its scan, and only a snapshot's cursor had a checksum.
- **Fix.** `Scan::digest` covers the table, partition, prefix, bounds, direction, span and routing key. It is in the text of HTTP, the command and Rust, and in gRPC's `cursor` and `continuation`, which the other libraries use. The search for a key's events has a checksum too. A page across partitions now also ends at 256 KiB, which it could pass by as much again.
- **Cost.** A live cursor that an earlier release gave is invalid, so that scan must start again.
- **Tests.** `cursors`, on real processes.
