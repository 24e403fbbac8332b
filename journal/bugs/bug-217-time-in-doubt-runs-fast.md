# Bug 217: nodes in doubt pushed each other's time ahead

**A node that has only a lower bound on cluster time takes a peer's only if that is over 3 ms higher.**

**How it showed.** In a story for [bug 216](bug-216-trust-during-a-move-loses-later-writes.md). Two nodes of six came back from a short power cut,
and after a while said that a time had come which had not. Keys could then have expired early.

**Cause.** Each node took the highest bound of any heartbeat. Clocks are read in whole milliseconds, so a reading can be almost one too
high. The nodes passed those errors back and forth, and kept only the gains.

**Fix.** As above. A known time already had that slack.

**Test.** `nodes_in_doubt_do_not_push_each_others_time_ahead`, in `sim/tests/sim/clocks_after_a_stop.rs`, fails without the fix.

**Cost.** None.
