# Bug 9609: `patch.sh` carried a bad patch from host to host

**The script waits until as many nodes answer as at its start.**

**Found by** an independent test that ran Kore as a payments network would.

**How it showed.** It took down five of nine hosts.

**Cause.** It waited only for health, which returns once a dead node's replicas are rebuilt.

**Fix.** It counts the nodes that answer, after the patch and after the reboot. The planner still counts only silent nodes that hold replicas: otherwise two members that died long ago would stop every later repair.

**Test.** `no_host_is_patched_after_one_that_did_not_come_back`.
