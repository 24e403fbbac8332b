# Bug 21: where disks are always trusted, one flipped bit lost a write

**A log that does not reach its flush record is not excused, even by `trust-disk --always on`.**

**How it showed.** A bit flipped in a killed node's last flush, which looks like a torn write. The node went on with a peer
that lagged.

**Cause.** The setting accepted any log that looked intact.

**Fix.** The [flush record](../flush-record.md) shows that the flush had been synced. After a power cut nothing can tell the two
apart, since the flush may really have been torn.

**Test.** `where_disks_are_always_trusted_a_flipped_bit_in_the_last_flush_loses_no_write`, in `sim/tests/sim/old_disk.rs`.

**Cost.** None.
