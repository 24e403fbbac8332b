# A scan that was being read was evicted before abandoned ones

**A scan renews its snapshot after 250 ms, 1 s, 4 s and so on, and those that have been read for longest go last.**

**Who found it.** An independent test of streams, scans and timers.

**How it showed.** Other clients read first pages and left, while rows changed. A reader's cursor expired after 2 to 3 s, while half of the abandoned ones still worked.

**Cause.** Only a renewal tells every replica that a snapshot is in use, and the first was due after half of the lease.

**Fix.** Renewals begin early, and their gaps grow. One renewal at the second page would not do: scans that are abandoned after two pages would then be newer, and outrank the reader again.

**Cost.** A scan of over 16 s logs four more renewals in each Raft group. One of under 250 ms still logs none.

**Test.** `a_scan_that_is_being_read_outlasts_later_ones_that_are_abandoned`, in `crates/tools/cli/tests/cluster/snapshot_scans.rs`.
