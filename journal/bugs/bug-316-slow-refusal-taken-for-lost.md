# Bug 316: a recovery offered to remove a survivor that had yet to admit its user

**`kore cluster recover` asks a silent node again, for its whole `--timeout`, before it takes that node for lost.**

**How it showed.** An admin other than root ran the command without naming the lost nodes. A survivor had restarted, and had heard from no leader, while another node still admitted users. The plan had it as lost,
though such a node may have the only copy of some writes.

**Cause.** That node refuses a user after three seconds, and the status waits for two.

**Fix.** A node that answers the second call, even with that refusal, is not lost.
The status still shows that user such a node as one that does not answer.

**Test.** `a_recovery_takes_no_node_for_lost_that_has_yet_to_admit_its_user`, in `cli/tests/cluster/security/requests.rs`.

**Cost.** The plan comes up to one timeout later, if no nodes are named.
