# One thread, or one for each shard

**Decision.** A quiet node runs all its shards on one thread. Any other gives each shard a thread, and each busy thread a core, which the
node's other threads keep off. There is nothing in between.
