# One failed read at a start deleted a sound checkpoint

**A failed read is repeated, and a node with the only copy stops rather than discard what it cannot read.**

**Who found it.** An independent test of the core.

**How it showed.** A single node got one `EIO` as it started. Its rows were gone for good.

**Cause.** Recovery took one failed read for damage, and deleted or truncated the file. The log set aside a copy with zeroes for the page. Unreadable epochs passed for none.

**Fix.** `RealDisk` tries each open and read three times. At the start of a single node, or with one replica, a read that still fails outside the log stops the node. The log sets the file itself aside, if names can be exchanged. Unreadable epochs stop any node. [Bug 1710](bug-1710-no-replica-can-read-at-start.md) remains.

**Cost.** A bad sector takes 11 ms longer to report. A single node with a bad sector in a checkpoint needs an operator.

**Test.** `a_lone_node_leaves_a_checkpoint_that_it_cannot_read_as_it_is`, `a_failed_read_is_damage_only_if_its_repeats_fail_too`, and the last two of `storage/tests/storage/read_errors.rs`.
