# At a gap, a standby empties itself before it has read the new base

**Open. If an object of that base is damaged, the machine has no copy until a sound base is stored.**

- **Found by** a review of the fix of [bug 1410](bug-1410-promotion-at-damaged-cut.md).
- **It shows** as a `standby run` that fails at each start. A lost site's promotion reads no base, so it would then choose a cut that no machine can reach.
- **Cause.** The standby reads only the new base's manifest before it gives up its copy.
- **No fix yet.** The standby must check the base first, and a lost site's promotion must be able to fall back to the cut before the gap.
- **Test.** `a_standby_keeps_its_copy_at_a_gap_if_the_new_base_is_damaged` is expected to fail.
