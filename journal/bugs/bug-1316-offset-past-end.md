# Bug 1316: a group could commit an offset past the end

**A seek stops at the end. A node refuses such an offset in a reset, and in a batch that is not `direct`.**

**Who found it.** An independent test of the libraries.

**How it showed.** A member committed offset 50 of ten events, so it would have skipped the next forty.

**Cause.** Four libraries took a sought offset as given, and a group's partition does not know the stream's ends.

**Fix.** Libraries and nodes look the end up. A `direct` batch is not checked, because that would add a round trip for each partition to each commit. So an `OffsetCommit` that a Rust program builds by hand is still trusted.

**Cost.** A round trip in a seek, a reset, and an offset commit over plain gRPC or HTTP.

**Test.** The conformance case "a seek stops at the end". `an_offset_past_the_end_is_refused`.
