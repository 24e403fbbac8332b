# Kafka's expiry deleted a group that only a native reset had used

**A group that a native reset creates is native.**

**Who found it.** An independent test of the clients and connectors.

**How it showed.** With `--kafka-offsets-retention`, a group that was prepared by `kore group reset --to-end` was gone when its first member came, and that read all history.

**Cause.** A new group counted as Kafka's until a native member joined.

**Fix.** The commit of offsets says whether a native client sent it. A Kafka member that joins still makes the group Kafka's.

**Test.** `a_group_that_a_native_reset_creates_is_native`, in `crates/tools/cli/tests/cluster/group_offsets.rs`.
