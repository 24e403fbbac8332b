# A flipped bit in an unused segment of the log stopped the node

**The log makes an unused segment again if it cannot open it.**

Segments are preallocated well before their first flush. If one's header was damaged meanwhile, or the file was deleted, opening it
failed, which poisoned the log and stopped the node. Nothing had been lost.

Such a segment is now created again, as one is when the preallocator has fallen behind. A second handle on the segment in use no longer
reads the header at all, and the scrub deals with damage there.

The test is `wal_errors::damage_to_a_segment_that_is_not_yet_used_does_not_stop_the_log`, in `kore-storage`. Flushes in that one segment are slower.
