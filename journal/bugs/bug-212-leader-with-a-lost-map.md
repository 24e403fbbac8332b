# Bug 212: a leader with a lost map dropped a new table

**A leader takes a table to be dropped only by a map that has the same reservations as its partition.**

**How it showed.** By reading, and then in a story. `trust-disk` lost an epoch that a node which was cut off still knew. That node
caught up in a partition, and was elected before the new map reached it. It dropped a table of the new epoch, with its acknowledged rows.

**Cause.** A number up to the map's last, with no name, counts as dropped. The lost epoch had skipped further than the new one.

**Fix.** That of [bug 211](bug-211-lost-history-recovered-later.md). Such a node can still delete its own copy of a new stream's events
until it has the map. It then fetches them again.

**Test.** `a_leader_with_a_lost_map_drops_no_new_table`, in `sim/tests/sim/trust_disk_tables.rs`, fails without the fix.

**Cost.** The partition serves nothing until that leader has the new map.
