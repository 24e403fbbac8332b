# A sweep that hashes and decodes no row

**Decision.** An entry in the index of expiries keeps its row's partition beside its key's hash, for two more bytes on each row that has a TTL. A sweep makes one pass, and trusts a hash that only one row has.

## The problem

An order update leaves 1.25 rows to expire, on each of three replicas. That took 6,000 of [the meter's](the-meter.md) 125,600 instructions. The sweep collected the due rows through a chain of iterators, and then walked them three more times.
It searched the index three times for each, decoded the row to check its expiry, and hashed the key to learn which partition's count to lower.

## The options

| | instructions | |
|---|--:|---|
| before | 6,100 | |
| one pass, 32 rows at a time | 5,100 | |
| and the partition in the entry, with no decoding unless two rows share a hash | 3,450 | It stands. |
| a fixed header on every row, in a spike | 2,800 | It adds about 10 bytes to each row, with a TTL or not, and saved no time. |

The wrong guess was that the passes were the cost. Most of it was in the row: two long varints and a hash of its key.
What is left is mostly freeing the slot, closing the gap in the index, and hashing the key to see whether a batch has locked it.

A sweep could avoid reading the row at all, if it hashed the keys of the intents instead. A busy group has about as many of those as of due rows in one sweep, so that was not built.
Time was not measured.
