# An aborted Kafka transaction made a native group that starts at the end read all history

**A negative offset counts as none when a start is committed, as it does when offsets are fetched.**

**Who found it.** An independent test of the clients and connectors.

**How it showed.** The member got five old events of the partition whose offset the transaction had named, and none of the other's.

**Cause.** The abort leaves a row of -1. The coordinator took any row for an offset and stored no start, but hid the row from the member, which began at the oldest event.

**Fix.** The start replaces such a row, on the condition that its version is unchanged.

**Test.** `a_start_replaces_a_negative_offset`, in `crates/testing/sim/tests/sim/groups/start.rs`.
