# A retention from after the cut counted as one from before it

**A backup takes a new cut if a stream was altered before the replicas had said where their streams start.**

## How it showed

A replica's log was stalled at a backup's cut, and the stream's limit in bytes was then lowered. The backup heard only that replica, and succeeded with
22 of the 400 events that the cut had.

## The cause

The map does not travel in a partition's log. So a replica could delete by the new retention, then apply the Cut, and report the later start offset.

## The fix

The backup already compared the maps from before and after its cut, for drops. It now reads the second one after the replicas have reported, and any change of a stream counts.

## The test

`backup_faults::a_replica_that_is_slow_to_apply_a_cut_does_not_pass_a_later_retention_for_an_earlier`, on real processes.

## The cost

A stream that is altered during a backup's cut costs that backup another cut.
