# Bug 3: a replica that was behind answered reads

**A replica serves a reader only once it has reached an end offset that its leader has confirmed.**

**How it showed.** A node with an old or an empty disk gave offset 0 for the end or for a time, and a group was reset to it.
A node that was cut off served a dropped stream under its reused name, and one on probation served lost events.

**Cause.** Fetches and tails were served by any replica that the map named, from whatever its event store held.

**Fix.** Before a fetch, the replica asks its leader where the stream partition ends, by a linearizable read with the
stream's ID. It then waits until its own events reach that far, in the leader's epoch. If that takes over 900 ms, it forwards
the request, or refuses a direct one as unavailable. The read does not wait for undecided batches, so another partition's
outage does not stop it. The leader also says how far events have been deleted on request, and the replica waits for that
too. Kafka's ListOffsets does the same, and so do a new tail and a Kafka fetch. A Kafka fetch that goes on from its
connection's last page is like an open tail: it needs only a replica that still knows a leader of that epoch. A peer that fills a hole is exempt, and says so by setting `epoch`.

**Test.** `a_restarted_replica_answers_no_read_until_it_has_caught_up` and
`a_replica_that_missed_a_drop_does_not_serve_the_old_stream_under_its_name`, in `cli/tests/cluster/stale_replicas.rs`.

**Cost.** A fetch takes one more round trip at a leader, and two at a follower, which may also wait for a heartbeat. A
partition with no majority cannot be read.

**Review.** An independent review found two gaps, and both are closed. A new Kafka reader, or a tail from an offset, was served
on a confirmation of any age, so a follower that had just thawed could give a dropped topic's records. And a follower compared
only ends, so it could serve events whose deletion had been acknowledged. The tests are
`what_a_leader_confirmed_earlier_does_not_count_for_a_new_reader` and
`a_follower_serves_no_event_whose_deletion_has_been_acknowledged`, and the first test above now covers Kafka. A reader that only
goes on from a follower still sees that follower's end, which may lag, as in Kafka.
