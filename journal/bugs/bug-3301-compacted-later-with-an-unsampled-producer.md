# A stream that is compacted later can lose well compressed keys

**The log has the fewest bytes for each event of any bundle in a range, and its live events count no more than that.**

- **Found by** the fix of [bug 2215](bug-2215-restart-forgets-a-pass.md).
- **How it showed.** Compaction is turned on for a stream that has events. One of its producers had compressed over twice as well as Kore does, and wrote none of the first 64 KiB of their segment.
  Its live keys counted up to half of what they now take. With kcat and zstd, 29 of 78 keys were deleted, though they had taken under 60% of the limit. With the fix all stayed.
- **Cause.** Only a sample of such a stream was examined.
- **What was tried first.** Examining every bundle, as for a compacted stream, closes it. For 4 million events in bundles of 200, that took 1.8 s of CPU in a debug build, where decoding and storing them took 0.9 s. Every stream would pay that.
  Examining them when compaction is turned on is too late, because a move, a restore and the tier all unpack bundles.
- **Fix.** A bundle's size and its number of events are known without unpacking it. Each replica notes the densest bundles as it appends, and the leader logs the bound with the range's size.
  A range with such a bound also counts no more than its share by length, without the floor of half its present size. Events that were written before a restart, and not yet measured, are examined in full.
- **Cost.** A lock and a division for each bundle, whose effect was not measured, and up to five bytes for each range. If the events of such a stream differ much in size, its earlier live keys count too little once it is compacted.
  It then keeps more than its limit, by at most those keys.
- **Test.** `live_keys_of_a_producer_that_was_in_no_sample_stay_once_compaction_is_turned_on`, and the one after it.
