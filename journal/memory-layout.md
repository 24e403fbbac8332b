# How rows and request IDs lie in memory

**Decision.** Rows lie in pages by size class, behind an index of 8-byte entries. That measured 58 bytes a
key.

## The problem

The budget is 64 bytes for each key beyond its key and value. The first table gave each row its own
allocation. For the customer's 667-byte records that is 685 bytes with a header, which the allocator
rounds to 768: over budget before the index is counted. It also keeps the holes that expiry leaves,
and growing the index meant visiting every row to hash its key again.

## What we did

Rows lie on *shelves*, one for each size in steps of 8 bytes, with no gaps: deleting a row moves the
shelf's last row into its place. The index holds a 32-bit hash and the row's place, 12 bytes, so it
grows without touching a row. Dirty rows are one bit each, beside the shelf, which is all that a
checkpoint needs.

The price is a copy and an index lookup for each delete, and for each put that changes a row's size.
A row with a TTL also has an entry in an ordered map.

Request IDs were one hash table for each partition. The hot partition remembers 4.5 million, so
that table would stop its shard each time it doubled. A minted ID says when it was made, so IDs are
now kept in cohorts of a quarter of a second, found by that time. Each is small, the newest is in
the cache, and one expires by being dropped.

## Measuring it, and a second layout

`kore bench footprint` then gave 130 B a key at 3 million keys, and 77 for the second half of them.
The layout accounted for about 45: 21 in the slot and 22 in the index. The changes were these.

- A row's header is varints: 7 bytes where it was 19, or 13 with an expiry. It has since become [a fixed head](lean-commit.md#rows-locks-and-lookups), which takes up to one more.
- An index entry is 8 bytes, since a place is now a page's number and a slot. A page has at most 64
  rows, and their bits for checkpoints lie beside its address, so a write touches no other bitmap.
- A delete leaves a hole for the next row to fill. Only when a shelf has more than a page of holes,
  and one for every 64 rows, is a page emptied into them. Rows that expire as fast as they come are
  no longer moved at all.
- Expiries wait in a queue while they come in order, at 24 bytes each. Tombstones share one buffer.
- A long verdict was kept in a buffer that had grown by doubling, and so was each block of a
  checkpoint, up to 512 KiB. Verdicts are now exact, and blocks are made at 64 KiB.

One run each, on one node with 512 partitions, while the machine was busy with other work:

| | keys | all in | second half |
|---|--:|--:|--:|
| before | 3 million | 130 | 77 |
| all but the last change, `8169011` | 3 million | 93 | 78 |
| the same, with the allocator told to return memory at once | 3 million | 82 | 74 |
| the same, as it ships | 10 million | 66 | 54 |
| all of them, `33ad152` | 10 million | **58** | 44 |

That meets the budget of 64 and misses the aim of 40. By arithmetic the layout is 32 of the 58: 16 in
the page, 15 in the index and 1 for the page's own record. The preload's request IDs are about 5. The
other 200 MB was not traced. A wrong guess was that the allocator loses a block in each of its own
pages to a header; it keeps those elsewhere.

The index and the expiries have [since been replaced](lean-state-machine.md). The index was between 10 and 21 bytes a key, as it doubled. A row with a TTL takes about 33 more, which
was not measured, and would put a table of such rows over the budget. The index of one table on one
partition still doubles all at once: by estimate some milliseconds at half a million keys.
