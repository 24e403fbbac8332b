# Consumers stopped at events that no replica had, and nothing named them

**`kore cluster status` and `kore stream gaps` list the offsets that no replica has, and `kore stream trim` deletes up to them.**

After a recovery, or damage to the only copy, some events are on no replica. Consumers stop there, which is right, because they must not
skip events unawares. But nothing gave the offsets, and only a Kafka client could delete up to them.

The status says when every replica of a partition lacks old events. The command then asks each holder which offsets it can read, as `kore stream gaps`
does, and lists those that none can. That takes an admin, and an answer from every holder. An operator can move a group past the gap with
`kore group reset`. `kore stream trim` is Kafka's DeleteRecords as a native command, which [a compacted stream accepts too](bug-052-gap-in-a-compacted-stream.md).
It ends the gap, so the status is healthy again, but it also deletes all earlier events.

The tests are `history::events_that_no_replica_has_are_named_and_can_be_passed` and
`history::a_gap_in_a_survivor_s_compacted_stream_is_in_the_status_and_can_be_passed`, on real processes. While there is a gap, each status has the nodes read their damaged segments.

**Review.** An independent review found that the list of gaps [was too long](bug-261-gaps-took-in-readable-events.md), and added it to the status.
