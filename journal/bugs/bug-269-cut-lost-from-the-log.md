# A replica that had lost a Cut from its log applied it as if for the first time

**A replica keeps nothing for a Cut that it got before its probation ended.**

## How it showed

A review of [bug 263](bug-263-replayed-cut.md) found it. A replica started with a log that ended before the Cut, and a start offset from after it. The backup heard only that
replica, and succeeded with none of the ten events that the cut had.

## The cause

The fix of bug 263 went by the log on the disk. But a leader applies entries before its own sync, and a start offset is in a file of its own. A power cut can keep
that file and lose the entries.

## The fix

Probation ends only once the log has all that an earlier process may have applied. So the log's end at that moment is the bound.

## The test

`backup_faults::a_replica_that_has_lost_a_cut_does_not_pass_a_later_deletion_for_an_earlier_one`, on real processes. It writes the start offset's file, and cuts no power.

## The cost

A replica that is on probation at a backup's cut does not serve that backup's state, or keep its events.
