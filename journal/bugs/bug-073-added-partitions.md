# Bug 73: readers missed the events of added partitions

**Tails of a whole stream and consumer groups read each added partition from its first event.**

**How it showed.** A stream grew from one partition to four. Open tails missed 631 of 1,041 events, and a group that had
begun at the end missed up to 80, with no error.

**Cause.** A tail fixed its partitions when it opened. A member applied its configured start to a new partition, of which it
heard up to a second after the writers.

**Fix.** A push says how many partitions the stream has whenever that grows, and all four libraries, the CLI and the HTTP
gateway then subscribe to the new ones from offset 0. A group's coordinator commits offset 0 for each partition that the
stream has gained since the group began, in the batch that assigns it. Only the coordinator can tell those from partitions
that a new group has yet to start.

**Test.** `cli/tests/cluster/added_partitions.rs`, and the conformance case `added_partitions`.

**Cost.** `Push` has a new field, which older libraries ignore.

**Review.** An independent review found that a reset, or a member of only some partitions, made the group take note of every new
partition without committing offset 0, so a later member that started at the end skipped events. Now one rule serves every
request, Kafka's too: the group takes note of new partitions only up to the last that is named, and commits offset 0 in each. The
test is `a_reset_or_a_member_of_some_partitions_makes_the_group_skip_no_new_one`.
