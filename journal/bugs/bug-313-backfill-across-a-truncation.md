# A backfill could store lost events just after their offsets were truncated

**A truncation voids every hole of its log that was found before it ended. A backfill checks that under the lock under which it writes.**

## How it showed

A review of [bug 312](bug-312-backfill-across-a-recovery.md) found it. A replica found a hole, and a recovery then truncated its events. A peer's late answer was
stored beyond the new end of the log. New events at those offsets would have counted as stored already, and readers would have got the lost ones.

## The cause

The store went by the epoch alone. But the shard truncates first, and changes the epoch after a sync, or only once it has applied the rest of the old epoch.
And the backfill checked the epoch before it verified a page and waited for the lock.

## The fix

The store counts its truncations, and a hole has the count at which it was found. The same check guards the start offset, when a hole is given up.

## The test

`an_answer_from_before_a_truncation_neither_fills_a_hole_nor_drops_it`, in `kore-storage`. No test shows it on real processes.

## The cost

A truncation delays that log's backfill until the next scan for holes.
