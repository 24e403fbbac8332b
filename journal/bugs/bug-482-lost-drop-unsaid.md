# Bug 482: a name whose drop the map had lost was refused, and the status said nothing

**The status now names such a table or stream, and the partitions that refuse it.**

**How it showed.** `trust-disk` let the control group go on from a map without a drop, and a partition from a log with it. Every request for the name
there was [refused as busy](bug-481-old-map-denies-a-new-table.md) until its timeout, and the status listed no problem. Before bug 481's fix a batch was aborted as `Dropped`, which was a hint.

**Cause.** A leader cannot tell a map that is behind from one that has lost the drop, and nothing else compared the two.

**Fix.** A leader reports the numbers that its map names and its log has dropped. The status looks them up in its own map, but only if that is the one
that the control group's leader has. On the word of an older map, its advice could delete a table that has been made again. The problem's kind is `lost_drop`.
It does not make the cluster unhealthy, since any node may still be stopped. It also shows [bug 477](bug-477-new-table-with-a-lost-number.md), which has the same remedy.

The name [stays refused](bug-500-lost-drop-stays-busy.md), and Kore does not repeat the drop by itself. Partitions that lost the drop too may have acknowledged writes to the name since.

**Test.** `a_name_whose_drop_the_map_has_lost_shows_until_it_is_dropped_again`, in `sim/tests/sim/health.rs`, fails without the fix.

**Cost.** `ReplicaStatus` has a new field. For a status, each leader looks up every name once.
