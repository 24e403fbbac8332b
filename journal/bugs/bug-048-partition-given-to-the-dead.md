# Bug 48: a recovery gave a partition to a dead member

**From cluster version 3, a partition that has lost every replica is given only to a member that is available.**

**How it showed.** The first run of `recover` timed out. The second said that no group had lost its majority, while a
partition had none.

**Cause.** The fence took its spares from the whole ring, which keeps members that have long been dead.

**Fix.** It takes those that are active and not recorded as silent. A member may have died too lately for that record, so
the plan also refuses a fence that would give a group to one that does not answer. The command names it. One that is under way
waits until the silence is recorded.

**Test.** `a_partition_that_lost_every_replica_is_not_given_to_a_dead_member` and
`a_recovery_gives_no_partition_to_a_member_that_has_only_just_died`, in `control/tests/rules.rs`.

**Cost.** It changes how an entry is applied, so it needs cluster version 3.

**Review.** Both tests fail with the fix taken out.
