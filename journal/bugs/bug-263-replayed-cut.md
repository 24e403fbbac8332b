# A replayed Cut passed a later deletion for an earlier one

**A replica keeps nothing for a Cut that was in its log when it started.**

## How it showed

A review of [bug 4](bug-004-backup-lacks-deleted-events.md) held a backup up just after its cut. The events were then deleted, and the node was
killed and restarted. The backup succeeded and verified, with none of the ten events that the cut had.

## The cause

A replica reports the log start offsets that it has when it applies the Cut. After a restart it applies the Cut again, and the offsets on its disk may
then be from any later moment. The backup took the events before them for deleted before the cut.

## The fix

Such a replica offers no state and reports no offsets. If no other has the state, the backup takes a new cut, as the guide has always said.

## The test

`backup_faults::a_replica_that_replays_a_cut_does_not_pass_a_later_deletion_for_an_earlier_one`, on a real process.

## The cost

A replica that restarted just after a cut used to serve that backup, and to keep its events for it. It now does neither.
