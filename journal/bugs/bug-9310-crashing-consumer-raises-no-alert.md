# A consumer that crashed at one event raised no alert

**`KoreGroupStalled` goes by the longest that any one partition has lagged at one offset.**

**Who found it.** Two independent tests of the alerts.

**How it showed.** A supervisor restarted a ledger that crashed at one event. That partition never moved, and 78 crashes in 13 minutes fired nothing.

**Cause.** The rule fired if the group's total lag never fell. The other partitions made it fall between crashes.

**Fix.** The coordinator times each lagging partition across scrapes, and exports `kore_group_stalled_seconds`. The age of the oldest waiting event would need no state, but a read of an event in each lagging partition at every scrape, and would fire for a group that is catching up.

**Cost.** About 40 bytes on the coordinator for each lagging partition of a group. The time starts again when the coordinator moves.

**Test.** `one_stuck_partition_shows_while_the_total_lag_falls`, in `crates/tools/cli/tests/cluster/stalled_groups.rs`, and the test in `crates/io/server/src/api/lag/stalls.rs`.
