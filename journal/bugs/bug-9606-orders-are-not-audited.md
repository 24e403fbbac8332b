# Bug 9606: `replace`, `init` and the reset of a group were not audited

**Each is logged where it arrives.**

**Found by** an independent test that ran Kore as a payments network would.

**How it showed.** A member was retired for good, and no audit log had a line.

**Cause.** The orders come as a peer's hello, and not through the authorizer. A reset needs only `write`.

**Fix.** The node that gets an order logs it as begun, and the node that admits a member logs that. A native reset is logged with its offsets. Kafka's tools reset a group with the request by which a self-assigned consumer commits, so those are not logged.

**Test.** `the_founding_and_the_replacement_of_a_disk_are_logged`, and `each_administrative_command_is_logged_as_begun_and_then_as_done`.

**Cost.** A reset on a secured cluster waits for two syncs of the audit log.
