# A restore forgot cluster time

**A backup keeps the state of cluster time, and the restored cluster begins from it.**

## How it showed

A cluster's clocks had been eight days behind, and were put right and accepted. Restored at once, it lost all its events, which were seconds old.
Without `accept-clocks` it lost its keys with a TTL too. If the old time had been ahead, every write to the restored cluster was too old.

## The cause

The new cluster began its time from the wall clocks, while its events and lifetimes were in the old cluster's time.

## The fix

The manifest has the time at the cut, its epoch, the leaps that were accepted, and how far it was behind the wall clocks. A restore puts those in each
node's log. The new cluster begins that far behind its own wall clocks, and no earlier than the time at the cut.

A lead over the wall clocks is not carried on. The old machines' clocks may have been the wrong ones, and the new time would then be ahead, and delete data.
So where the old time was ahead, lifetimes last longer by at most that lead. A backup of an earlier release has no time, and is restored as before.

## The test

`clocks::a_restored_cluster_goes_on_with_the_old_cluster_s_time`, on real processes, with all three cases.

## The cost

A cluster whose time was not following the wall clocks is restored in the same state, and needs `accept-clocks` too. The log has one more kind of record.
