# Retention went by a stale map

**A replica plans a deletion, has the control group confirm its settings, and only then deletes. It takes events for dropped only if no peer has them.**

## How it showed

A stream's limit in bytes was lifted, and the nodes were restarted in turn. Every replica then had 12 events of 100, and the
status was healthy. A node that was cut off while the retention was raised lost events too, and new replicas and backups
copied the loss from it.

## The cause

Retention and compaction read the node's own map, however old. At a start that was the map in the identity file, until the
system worker had installed the log's. And a backfill believed the first peer that said that an offset was dropped.

## The fix

A node plans what it would delete, and then asks the control group's leader for the map's version. The leader answers after a
round of ReadIndex. If the stream has the same settings in a map of that version, they held at a moment after the plan, and so the
events had expired. A pass of compaction waits in the same way, and purges by the time of its plan.

- A lease on the map would let a node delete during the lease, after the change was acknowledged. This order needs no bound on clocks.
- A `Barrier` would do too, but it writes to the log. A cluster whose disks are full could then never free them.
- A node asks only while it has something to delete, at most twice a second for retention.
- A dropped stream's files still go by any map, because no later map undoes a drop.

A remote read now asks every peer before it says that an offset is dropped, and takes the lowest start offset. It does not wait
for a peer that the map has as silent, or no move away from a dead node could finish.

## The tests

`cargo test -p kore-sim --test retention` changes retention and compaction while nodes restart, are cut off and are replaced, and
checks each event that is gone against the settings that held. On real processes, `history::a_node_that_cannot_confirm_its_map_deletes_nothing`
and `history::a_new_replica_gets_the_events_that_one_peer_has_dropped_and_another_has_kept` cover the server's threads and the backfill.

## The cost

Events go half a second later. A node that cannot reach the control group's leader frees no space by retention until it can.

**Review.** An independent reading of this fix, and those of bugs 4 and 5, found no hole. It tried a setting that changes and changes back, a plan that waits for
hours, a pass that was planned before a backup's cut, and a follower that applies the cut late. A peer that is silent or unavailable does not block "dropped", which
is safe because every deletion was now allowed at some moment. It may not be for events that an earlier release deleted wrongly.
