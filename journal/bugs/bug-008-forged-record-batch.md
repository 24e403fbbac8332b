# A forged record batch counted as events after a flipped bit

**Salvage takes no record batch that begins inside the damaged one, by either its stated length or its stated count of offsets.**

Salvage searches byte by byte for the record batch after a damaged one, and takes any that leads without a gap to the end of the
extent. A producer can end its record batch with a forged one, in the value of its last header. That passed the test.

The damaged header has two fields that each say where the next record batch begins. One flipped bit spoils at most one of them, and
the checksum, which covers only the count, says which. What was found before that place is dropped.

The test is `no_flipped_bit_makes_events_of_a_record_batch_at_the_very_end_of_another`, in `kore-storage`, which tries every bit. The fix costs nothing.
If the whole header is lost, [the segment's salt](bug-110-forged-behind-a-lost-header.md) tells them apart.

**Review.** An independent review tried damage of every extent, and recovery after a torn write. What it found is fixed with bug 110.
