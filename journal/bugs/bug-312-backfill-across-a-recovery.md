# A late answer could fill a hole with events that a recovery had lost

**A replica fills a hole, or gives it up, only in the epoch in which it found it.**

## How it showed

A review of [bug 266](bug-266-start-ahead-of-the-log.md) found it by reading. A replica asks a slow peer for the events of a hole, and goes over to a new epoch within the three seconds
for which it waits. It then stored the peer's events, at offsets that new events had taken. Or it raised its start offset for a deletion that had been lost.

## The cause

The peer checked the epoch of the question. The replica did not check its own again when the answer came.

## The fix

A hole has the epoch in which it was found, and the store ignores one of another epoch. The next scan finds the hole again.
That left a window between a truncation and the change of epoch, which is [bug 313](bug-313-backfill-across-a-truncation.md).

## The test

`an_answer_from_an_earlier_epoch_neither_fills_a_hole_nor_drops_it`, in `kore-storage`. No test shows it on real processes.

## The cost

A change of epoch delays a backfill until the next scan for holes.
