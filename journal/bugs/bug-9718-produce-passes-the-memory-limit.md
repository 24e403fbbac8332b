# Kafka's producers took nodes past their memory limit

**A record batch takes one of the node's slots before its commit takes any memory.**

**Who found it.** An independent test with bad and extreme input.

**How it showed.** 600 default producers on 512 partitions took each node to 1,320 MiB of 1,024. One request of 510 KB took 1.1 GiB.

**Cause.** Every partition of a request at once got a future of 13 KB, of which 400 bytes were counted.

**Fix.** The future is built once it has a slot. No slot is held while a record batch waits for the one before it.

**Cost.** A node commits 3,072 to 8,192 record batches at once, by its memory limit. The rest wait.

**Test.** `a_produce_takes_little_memory_for_each_partition_that_it_names`, in `crates/tools/cli/tests/cluster/kafka/memory.rs`.
