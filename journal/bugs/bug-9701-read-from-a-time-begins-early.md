# In a compacted stream, a read from a time began before that time

**A look-up by time gives the offset of an event, and never one that compaction has emptied.**

**Who found it.** An independent test of streams, scans and timers.

**How it showed.** Within two seconds of a pass, 5 to 11% of the reads from a time began with an earlier event.

**Cause.** The look-up gave the first offset of a record batch, and a compacted one takes over the emptied offsets before it. A cached page from before the pass, or a peer that had compacted less, still had events there.

**Fix.** It decodes the record batch's first event, and gives that offset.

**Test.** `a_look_up_by_time_gives_an_offset_that_is_right_at_a_peer_that_has_compacted_less`, in `crates/io/storage/tests/storage/compaction.rs`.
