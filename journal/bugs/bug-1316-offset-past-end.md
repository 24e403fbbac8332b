# Bug 1316: a group could commit an offset past the end

**A seek stops at the end. A node refuses such an offset in a reset, and in any batch but a library consumer's own.**

**Who found it.** An independent test of the libraries.

**How it showed.** A member committed offset 50 of ten events, so it would have skipped the next forty.

**Cause.** Four libraries took a sought offset as given, and a group's partition does not know the stream's ends.

**Fix.** Libraries and nodes look the end up. A consumer's own offsets are not checked, because it has read them. Only Rust lets a program build an `OffsetCommit`, and it asks the node to check such a batch, with `checks_offsets`.

**Cost.** A round trip in a seek, a reset, and an offset commit that a program has built. Such a commit needs its partitions to be up.

**Test.** The conformance case "a seek stops at the end". `an_offset_past_the_end_is_refused`, and the same `in_a_commit_that_a_program_has_built`.
