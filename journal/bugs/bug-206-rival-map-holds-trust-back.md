# Bug 206: a map that a recovery had ended kept trust from taking effect

**Trust does not wait for the version of a rival map.**

**How it showed.** In a review of the fix for [bug 216](bug-216-trust-during-a-move-loses-later-writes.md). A node returned with a map that a recovery had
ended, of a higher version, while the control group waited for `trust-disk`. The command succeeded, and changed nothing.

**Cause.** Trust waited for the newer map, which the node refuses. Only a control leader could take its own map past that one.

**Fix.** As above, in `node/src/system/neighbours.rs`.

**Test.** `a_lost_map_of_a_higher_version_does_not_keep_trust_from_taking_effect`, in `sim/tests/sim/after_recovery.rs`, fails without the fix.

**Cost.** None.
