# A node that refused new data refused to list three rows

**A full node refuses a scan only if that would add to a sort that is already large.**

**Who found it.** An independent test of scans, queries and indexes.

**How it showed.** At 85% of its memory, a node refused every scan, so an operator could not list the keys to delete.

**Cause.** The refusal asked only whether the scan needs sorted keys.

**Fix.** It serves an ordered table whose keys are sorted, any sort within the 2 MiB that the manual allows, and Kore's own tables, in which scans find transactions that have timed out.

**Test.** `a_full_node_lists_a_small_table_and_an_ordered_one`, in `crates/tools/cli/tests/cluster/limits.rs`.
