# A backup lacked the events that were deleted while it ran

**Replicas keep the events before a cut until the backup has copied them, and a backup that still lacks any fails.**

## How it showed

400 events were acknowledged and unread at the cut. A group then read them, and DeleteRecords or retention by size removed them.
The backup exited with 0 and verified. The restored cluster had the group at offset 0, and none of the events.

## The cause

The copy took whatever start offset a replica reported at the time of each read, and even dropped the objects that it had copied.

## The fix

A replica that applies a Cut holds the offsets that each log then has. The log start offset rises as usual, but the files stay,
and a backup can read them. The backup renews the hold every three seconds and ends it when it is done. It lapses after a minute.

The backup learns each start offset at the cut. It passes over events only if they are before that, and no replica that answers has them.
A hold is in memory, so replicas that restart may delete later ones. The backup then fails, and names the offset.

## The test

`backup::a_backup_has_the_events_that_are_deleted_while_it_runs`, on real processes.

## The cost

While a backup runs, the events before its cut free no space. A stream with a limit in bytes may take up to twice that.
