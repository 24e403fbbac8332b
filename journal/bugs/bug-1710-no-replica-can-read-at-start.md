# Replicas that all fail to read a checkpoint as they start all discard it

**Open: a node with peers discards a checkpoint that it cannot read, before a peer has restored it.**

**Who found it.** An independent test of the core.

**How it showed.** Reads of one checkpoint keep failing on every replica while it starts. The rows are gone when reads work again.

**Cause.** `Checkpoints::open` and `load` rely on peers.

**Fix.** Not made. Set the file aside until the group is restored.

**Cost.** None yet.

**Test.** `a_checkpoint_that_no_replica_can_read_at_its_start_is_kept_by_one` is expected to fail.
