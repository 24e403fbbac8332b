# A processor skipped a group's first events, if retention deleted them while they waited

**A processor commits where its group starts before its handler sees an event, and a rewind goes back to the first event that was delivered.**

**Who found it.** An independent test of the libraries. The restart and the rewind were found by reading.

**How it showed.** The handler failed at a new group's first event for longer than the retention. Go, Python, Java and TypeScript then went on with a lag of 0, and no effect, letter or error. All five did the same after a restart, and so did any consumer after a failed commit.

**Cause.** A partition with no committed offset starts at the oldest event, and each rewind or new owner asked for the oldest again.

**Fix.** Each consumer remembers where the oldest event was, and rewinds to that offset. That alone would last only until a supervisor restarted the processor, so a processor also commits that offset before it first calls its handler. From then on a deletion is `offset_dropped` for every owner.

The coordinator could have committed the oldest offsets at the first join. That was not built: a new group on a stream at its size limit would often fail before its first read, and no group could join while one partition is down.

**Cost.** One more commit for each poll that has a partition's first event, once in the life of a group. It was not timed.

**Test.** "a retry skips no deleted event", "a restart skips no deleted event" and "a rewind skips no deleted event", in `crates/testing/sdk/src/conformance/verdicts.rs`, on every library.
