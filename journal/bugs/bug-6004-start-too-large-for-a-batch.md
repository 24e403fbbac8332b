# A group's start could be too large for a batch

**With 32,768 partitions and a name of 240 bytes, a join at the end timed out with an unknown outcome.**

- **Found by** a second reader of the change.
- **Cause.** The batch has the name in each partition's owner, offset and condition, and passed the log's 28 MiB. Each try made the coordinator load all its groups again.
- **Fix.** The name's size times the partitions that get a start may be 6 MiB. That is 192 bytes at 32,768 partitions.
- **Test.** `a_start_that_no_batch_could_hold_is_refused`.
