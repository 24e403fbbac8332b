# Bug 480: a batch committed to a table after its drop was acknowledged

**A partition reports a drop only once no batch that uses the name still has its vote.**

**How it showed.** A batch wrote to two tables, and one vote was slow to reach its home. One table was dropped, and the drop was acknowledged. A get then found
nothing in the other table, and after that the batch committed. So it was told that it had written to a table that no longer existed, or had been made again without its row.

**Cause.** A drop refuses later batches, but an earlier vote stands, since a Resolve cannot fail. The leader reported the drop as soon as it was in its log.

**Fix.** `follow_drops`, in `node/src/shard/leader_state.rs`, also waits for those intents. No vote for the name is cast after the drop, so that wait ends.

**Test.** `no_batch_commits_to_a_table_after_its_drop_is_acknowledged`, in `sim/tests/sim/names.rs`, fails without the fix.

**Cost.** A drop can be acknowledged later, by the time that those batches take to finish.
