# One full disk stopped a partition whose other replicas were sound

**A sender that sends nothing is replaced, whatever it answers.**

**How it showed.** A follower needed a snapshot while the other follower had a full disk. It never got one, and nothing committed.

**Cause.** The full follower could not write the checkpoint, and answered `NotReady` for ever. Each answer reset its timeout, so the leader was never asked.

**Fix.** A sender whose disk is full or hung answers `Behind`. `NotReady` resets no timeout before the first chunk. After that it does so for
five seconds, because another sender would start from the first byte. That time doubles with each sender, so a slow checkpoint ends in the end.

**Test.** `a_sender_that_never_gets_its_checkpoint_ready_is_replaced` and `a_sender_whose_disk_is_full_is_replaced`, in `sim/tests/sim/catch_up.rs`.

**Cost.** None.
