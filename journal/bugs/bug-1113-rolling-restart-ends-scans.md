# A whole rolling restart ends running scans

**A scan gets `snapshot_expired` once every replica of some partition has restarted or been replaced since it began. This is open, and gives no wrong row.**

- **Found by** a review of the documented limits. It is the rest of [bug 1103](bug-1103-new-leader-ends-scans.md).
- **Cause.** A snapshot's old rows are in memory only.
- **Tried.** A prototype took the snapshots again while a node replayed its log. On three real nodes, a scan then outlived a rolling restart that began at once, but not one that began after 125 s. Each replica writes a checkpoint every one to two minutes,
  and sooner under load, and replay begins there. Replay also has none of the bounds on snapshots' memory, so a node could fail to start. It was dropped.
- **What a fix would break.** To hold checkpoints back for a scan's four hours would take the log past `--log-size`. To carry the old rows in checkpoints and transfers lets any reader double their size, where no reader may hurt the writers.
  A replica that drops them when room is short is where it is today. `kore backup export` reads one instant that no restart ends.
 `a_snapshot_outlives_a_rolling_restart` is expected to fail.
