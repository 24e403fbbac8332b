# At a gap, a standby emptied itself before it had read the new base

**If an object of that base was damaged, the machine had no copy until a sound base was stored.**

- **Found by** a review of the fix of [bug 1410](bug-1410-promotion-at-damaged-cut.md).
- **How it showed.** `standby run` failed at each start.
- **Cause.** The standby read only the new base's manifest before it gave up its copy.
- **Fix.** It first checks the hashes of that base and of its points. A lost site's promotion can [fall back](bug-2507-promotion-needs-damaged-base.md) to the copy that it kept.
- **Cost.** After a gap, each machine reads the whole base once more.
- **Test.** `a_standby_keeps_its_copy_at_a_gap_if_the_new_base_is_damaged`.
