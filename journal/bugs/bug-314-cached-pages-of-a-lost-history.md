# Cached pages outlived a truncation

**Any truncation empties the node's caches of pages.**

## How it showed

A review of [bug 312](bug-312-backfill-across-a-recovery.md) found it by reading. A replica read a page just before a recovery truncated its events. It could
then give that page to a reader in the new epoch, or to a peer that stored it for good.

## The cause

Nothing told the caches of a truncation. A page from disk lasted for two seconds, and one of a tail for two sweeps.

## The fix

Each cache notes [the store's count of truncations](bug-313-backfill-across-a-truncation.md) from before its pages were read, and drops them when that changes.

## The test

`a_page_from_before_a_truncation_is_not_served_after_it`, in `fanout/cold_reader.rs` and in `fanout/tail_cache.rs`. No test shows it on real processes.

## The cost

The count is for the whole node, so the drop of a stream or the move of a replica empties all its caches too.
