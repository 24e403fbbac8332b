# Empty protocols were not counted against the groups' memory

**Each protocol that a Kafka member offers counts for its own size, besides its name and metadata.**

A member may offer 32 protocols. With no names and no metadata they counted for nothing, and took 1,792 bytes, beside the 256 that a member counts for. So groups could take eight times their
[pool](../client-memory.md). This was found by reading, and was not tried on a node.

The test is `protocols_with_no_bytes_take_memory_too`, in the groups crate.
