# A stream that is compacted later can lose well compressed keys

**Open. The one exact fix was built, and costs too much for streams that are not compacted.**

- **Found by** the fix of [bug 2215](bug-2215-restart-forgets-a-pass.md).
- **How it shows.** Compaction is turned on for a stream that has events. One of its producers had compressed over twice as well as Kore does, and wrote none of the first 64 KiB of their segment. Its live keys count up to half of what they now take, which can be over `--retention-bytes`. The oldest then go.
- **Cause.** Only a sample of such a stream is examined.
- **What was tried.** Examining every bundle, as for a compacted stream, closes it. For 4 million events in bundles of 200, that took 1.8 s of CPU in a debug build, where decoding and storing them took 0.9 s. Every stream would pay that. Examining them when compaction is turned on is too late, because a move, a restore and the tier all unpack bundles.
- **Test.** `live_keys_of_a_producer_that_was_in_no_sample_stay_once_compaction_is_turned_on` is expected to fail.
