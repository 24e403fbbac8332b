# Bug 561: `kore stream trim` is refused on a secured cluster

**This is open. It follows only a loss of events, and gives no wrong answer.**

**How it shows.** The command fails with "lacks the right `write:table:$start_offsets`", even for root. So [the runbook](../docs/runbooks.md#no-replica-has-some-events) cannot close a gap there.

**Cause.** The command puts a row in an internal table, which no user may write. Kafka's DeleteRecords works, because the node puts that row itself, once it has checked `admin` on the stream.

**Test.** `root_can_trim_a_stream`, in `cli/tests/cluster/security/requests.rs`, is expected to fail.
