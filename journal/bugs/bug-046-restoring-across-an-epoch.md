# Bug 46: a replica that was fetching a snapshot at a new epoch never caught up

**A replica installs a snapshot of a later epoch even if entries wait in its backlog.**

**How it showed.** A replica was restoring when its group began an epoch, and the others then trimmed their logs. It fetched
their checkpoints and threw them away, again and again.

**Cause.** Two rules waited for each other. It took no new snapshot while entries waited in its backlog, and no checkpoint of
a later epoch than its log.

**Fix.** The backlog does not hold up a snapshot of a later epoch. The leader has by then been checked to have all that the
replica committed.

**Test.** `a_replica_that_was_restoring_when_its_group_began_an_epoch_catches_up`, in `sim/tests/sim/catch_up.rs`.

It fails without the fix, since the others write enough to replace their checkpoint files.

**Cost.** None.
