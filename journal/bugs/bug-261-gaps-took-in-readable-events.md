# The list of gaps took in events that could still be read

**A replica reports as lacking only the offsets that it cannot salvage.**

A review of [bug 111](bug-111-unnamed-gaps.md) found it. One flipped bit in the last copy of a segment loses one record batch. But `kore stream gaps` gave
the gap as reaching to the end of the segment, up to 64 MiB later. An operator who trimmed to that offset deleted events that consumers could have read.

The command went by the replicas' holes. A damaged segment counts as a hole until it is copied, and the backfill stops at the first record batch that nobody has.
A node now reads its damaged segments when it is asked, and leaves out what it would serve.

The test is `history::a_gap_in_a_survivor_s_compacted_stream_is_in_the_status_and_can_be_passed`, on real processes. The cost is that read.
