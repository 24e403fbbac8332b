# Two kinds of damage defeated `--on-damage fall-back`

**Neither site served.**

- **Found by** an independent test of the operator's tools.
- **How it showed.** A bit of a point's format number had flipped, or an object of the log was empty.
- **Cause.** The number was outside the checksum, so it passed for a newer format. A read past an object's end passed for a fault of the store.
- **Fix.** Any later format must hash its number too, so a wrong number is damage. After a ranged read fails, the object's size is checked.
- **Cost.** None.
- **Test.** `a_promotion_falls_back_from_a_flipped_bit_in_a_points_format_number` and `a_promotion_falls_back_from_an_object_that_has_been_cut_short`.
