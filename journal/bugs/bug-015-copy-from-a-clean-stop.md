# Bug 15: an old copy from a clean stop undid writes

**A peer's word that no later process has run counts only if such a process could not have passed that peer over.**

**How it showed.** A node stopped cleanly, and its disk was copied. Its next process went on without the peer that the stop
record required, whose volume was late or that was leaving. The copy was put back, met that peer, and undid 60 of 60
acknowledged puts.

**Cause.** The stop record relied on every successor hearing the required peers, and two other shortcuts let a successor skip
them.

**Fix.** A peer counts if its process has run since our last one, in one membership, or if it has applied nothing beyond our
log. The quorum is that of the newest reported membership. On a machine that has not rebooted, the [flush
record](../flush-record.md) exposes the copy too. What remained after a reboot is [bug
130](bug-130-copy-from-before-trust.md).

**Test.** `a_copy_from_a_clean_stop_does_not_go_on_with_a_peer_whose_volume_was_late` and `a_copy_from_a_clean_stop_does_not_go_on_with_a_peer_that_has_left`, in
`sim/tests/sim/restarts/`, and `a_copy_from_a_clean_stop_undoes_nothing_that_a_trusted_process_wrote`, in `old_disk.rs`.

**Cost.** A restart waits for an absent replica if the remaining peer has restarted and got ahead of it, or if the group's
members have changed.
