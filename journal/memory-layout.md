# How rows and request IDs lie in memory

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
