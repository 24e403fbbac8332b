# A forged record batch counted as events if the header around it was lost

**Each event segment has a random salt, which its record batches carry on disk. In a segment without one, salvage serves nothing whose start it cannot prove.**

## How it showed

A producer ends its record batch with a forged one, and a bad sector then destroys the outer header. Salvage served the forgery. If the sector
also took the record batch before, the forgery could claim the very offset that a backfill asks for, and so be copied for good.

Recovery of an open segment had the same fault. After a torn record batch it looks for the next at the following page boundary, where a forged one may lie.

## The cause

[Bug 8](bug-008-forged-record-batch.md) uses the damaged header to find its end. Here that header is gone, and the bytes that remain are those that
an honest producer's next record batch could have left.

## The fix

A segment's header has 32 random bits, and each of its record batches has them in place of its leader epoch. No checksum covers that field, so
nothing is computed again. A read checks the salt and puts the leader epoch back. So no client, peer or backup sees it, and a producer can only guess it.

An earlier release would take such a segment for damaged. So a node writes them only once its directory is marked with cluster version 3.

A segment without a salt, or whose header is damaged too, is served after its damage only if the damaged header still proves where it ends. Otherwise the rest
of that extent, about 64 KiB, comes from a peer. The file is kept until it has been replaced. Recovery of such a segment goes on at the next page
only if the rest of this one is empty.

Refusing every unproved record batch would have needed no salt. But a bad sector would then always cost the last copy up to 64 KiB of true events, and two
replicas that are damaged in one extent could not repair each other.

## The tests

In `kore-storage`: `a_lost_header_does_not_make_events_of_a_record_batch_at_the_very_end_of_another`, which was expected to fail, and now tries every
extent of the damage, `a_bad_sector_makes_no_event_of_a_forged_record_batch` and `a_torn_write_makes_no_event_of_a_record_batch_that_is_forged_at_a_page_boundary`.

## The cost

Event segments have a new version of their header. In one from before cluster version 3, a bad sector may cost a replica up to 64 KiB of events.
