# Single requests took hundreds of megabytes

**Lists are counted before or while they are decoded, fetches of offsets take turns, and a participant bounds what its intents have read.**

## How it showed

Each of these took a node with a limit of 512 MiB past it. The first two needed no right.

| request | cause | fix |
|---|---|---|
| `AlterCluster` with millions of empty topic settings, or a heartbeat with millions of partitions | The codec's list of repeated fields left those out. | Such messages are small if they are valid, so each of their bytes counts as an element. |
| A batch in JSON whose key is a long array | An untagged enum copied the value whole before it looked at it. | A visitor takes only a string or an object. Parts and headers are counted as they are read. |
| Pipelined fetches of a group's offsets | A response was counted only once it was built. | A node reads about 4,096 offsets at a time, or all those of four groups. Other fetches wait. |
| Small batches that each read 4 MB away from their home | Every replica of the participant keeps the values, and home counts only the request. | The participant's leader looks up the sizes. Beyond 8 MiB for the partition it answers as to a conflict, and the batch tries again. |

The last bound is for each partition. [Bug 182](bug-182-reads-on-many-partitions.md) added one for each shard.

## The tests

`settings_and_packed_lists_are_counted` and `a_long_list_is_refused_before_it_is_read_to_its_end` in the wire crate,
`group_memory::pipelined_fetches_of_a_megabyte_of_offsets` on a real node, and
`a_participant_keeps_a_bounded_amount_of_what_its_intents_have_read` in the commit crate.

## The cost

A participant's leader decodes each Prepare once more, and looks up the keys that it reads.

**Review.** The bound on reads also held back the retry of a batch that had committed, which was then not told its outcome. A sub-batch whose ID is known now passes, since
it reads nothing. The test is `a_retry_is_told_its_outcome_though_the_participant_has_no_room_for_its_reads`.
