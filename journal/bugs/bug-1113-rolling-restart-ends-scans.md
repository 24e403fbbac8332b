# A whole rolling restart ends running scans

**A scan gets `snapshot_expired` once every replica of some partition has restarted or been replaced since it began. This is open, and gives no wrong row.**

- **Found by** a review of the documented limits. It is the rest of [bug 1103](bug-1103-new-leader-ends-scans.md).
- **Cause.** A snapshot's old rows are in memory only.
- **Not built.** Checkpoints would have to carry those rows, which can double their size. `kore backup export` reads one instant that no restart ends.
- **Test.** `a_snapshot_outlives_a_rolling_restart` is expected to fail.
