# Bug 29: a restart just as a repair began left a sound majority down

**A node's marks say which of its replicas are on probation, so that a new replica makes no other wait.**

**How it showed.** A node stopped just as it was given a dead node's replicas. It then waited for the dead node in every
group that they shared.

**Cause.** A stop record or a mark counted only if every replica of the node was past probation.

**Fix.** A new record before each mark lists the groups that are not. Only those wait. It needs cluster version 3.

**Test.** `a_new_replica_on_probation_does_not_make_a_restart_wait_in_other_groups`, in `sim/tests/sim/restarts/`.

**Cost.** None.
