# Bug 561: `kore stream trim` was refused on a secured cluster

**An admin of the cluster may trim a stream, and the audit log says so.**

**How it showed.** The command failed with "lacks the right `write:table:$start_offsets`", even for root. So [the runbook](../../docs/runbooks.md#no-replica-has-some-events) could not close a gap there.

**Cause.** The command puts a row in an internal table, which no user could write. Kafka's DeleteRecords worked, because the node puts that row itself, once it has checked `admin` on the stream.

**Fix.** That write needs `admin:cluster`, as `kore stream gaps` and `kore cluster forget` do. It must be alone in its batch, and is audited. DeleteRecords needs what it did before.

**Test.** `only_an_admin_of_the_cluster_can_trim_a_stream`, in `cli/tests/cluster/security/requests.rs`.

**Cost.** None.
