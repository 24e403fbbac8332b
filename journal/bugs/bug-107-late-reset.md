# A late copy of a group's reset could be applied again

**A reset or a deletion of a group is sent again only after a refusal.**

**How it showed.** By reading: [the entry on groups](../groups.md) admitted it. The Rust client, which nodes also use to forward, sent a second copy after 750 ms
and reported that one's success. The first could arrive after the group had run and emptied again, and take its offsets back.

**Cause.** These requests have no request ID, but were treated as safe to repeat.

**Fix.** Once a copy may have run, the client waits for its answer, and otherwise reports an unknown outcome. The other libraries send neither request.

**Test.** `a_reset_or_a_deletion_that_got_no_answer_is_not_sent_again`, in `cluster/groups.rs`.

**Cost.** A reset that meets a failover may end with an unknown outcome, where it used to succeed.
