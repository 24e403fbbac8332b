# One refused JoinGroup made a native group's offsets expire

**An empty group changes its protocol only by admitting a member.**

**How it showed.** A native group was empty, and a JoinGroup with an old member ID was refused. After `--kafka-offsets-retention` the group's offsets
were gone, so an exactly-once processor would have repeated its effects.

**Cause.** The group became a Kafka group before the join was checked, and only Kafka groups expire. A refused heartbeat did the opposite.

**Fix.** The request is tried on new members, which replace the old only if it succeeds. The first Kafka member of a native group is admitted at
once, and is not sent away with an ID, since it might never return.

**Test.** `a_native_group_becomes_a_kafka_group_only_by_admitting_a_member`, in `sim/tests/sim/groups.rs`.

**Cost.** None.
