# A fetch of a compacted stream left out live keys

**A reader that stops at an end offset reads on as far as compaction has looked in the pages that it got.**

**Who found it.** An independent test of streams, scans and timers.

**How it showed.** Keys were updated and compacted while `kore stream fetch` waited for a slow reader. It exited with 0, and 5,000 of 12,000 keys had no event at all.

**Cause.** The command stopped at the ends that it had read at its start. Compaction had removed earlier events in favour of ones past those.

**Fix.** Each compacted record batch already says how far it is clean. The command raises its end to that. Reading on to each page's own end was rejected: a fetch of a busy stream might never finish, and the command would need to know whether the stream was ever compacted.

**Test.** `a_slow_fetch_of_a_compacted_stream_has_the_keys_that_are_updated_meanwhile`, in `crates/tools/cli/tests/cluster/streams.rs`.
