# A replica that lagged passed a later deletion for an earlier one

**A replica catches up with its leader before it gives up a hole that its peers have deleted.**

## How it showed

A new replica's log was stalled at a backup's cut, while it went on filling a hole. The events were then deleted. The backup heard only
that replica, and succeeded with none of the 400 events that the cut had.

## The cause

A replica reports the log start offsets that it has when it applies the Cut ([bug 4](bug-004-backup-lacks-deleted-events.md)). But a backfill or a Kafka fetch
raised those on the peers' word, however far their logs were ahead.

## The fix

Both first [catch up](bug-003-stale-replica-reads.md). The replica has then applied any Cut from before the deletion. If no other replica has the events, the backup fails and says so.

## The test

`backup_faults::a_replica_that_is_slow_to_apply_a_cut_does_not_learn_of_a_later_deletion_first`, on real processes.

## The cost

A replica keeps such a hole while its partition has no leader.
