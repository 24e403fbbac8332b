# A restart of all nodes left a gap in the restore points

**No time could be restored until the next base, and a standby copied everything again.**

- **Found by** a review of the documented limits.
- **How it showed.** `kore backup list` showed two spans.
- **Cause.** Replicas kept a backup's entries only in memory.
- **Fix.** Replay passes over those entries anyway, and now keeps them, as far back as the write-ahead log reaches.
- **Cost.** Replay may hold up to twice the log cache in such entries.
- **Test.** `a_continuous_backup_has_no_gap_after_all_nodes_restart_from_later_checkpoints`.
