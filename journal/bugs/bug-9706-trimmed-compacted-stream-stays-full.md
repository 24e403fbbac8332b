# A compacted stream stayed full after nearly all of it was trimmed

**While a stream is full, a segment that its quota counts whole is cut at the start offset.**

**Who found it.** An independent test of streams, scans and timers.

**How it showed.** With a quota of 20 MiB and one event of 100 kB left, appends were still refused a minute later.

**Cause.** A quota counts a compacted segment's size on disk, with its trimmed events. Only oversized segments were ever cut, and no new event could come to push this one out.

**Fix.** The same cut is now due for such a segment, or one from before 0.3.0, if no event has come since the stream was full.

**Cost.** It copies the rest of the segment once.

**Test.** `a_trim_makes_room_in_a_compacted_stream`, in `crates/tools/cli/tests/cluster/stream_quotas.rs`.
