# Bug 3515: a replay lost the creation time of an event that its letter omitted

**The replay falls back to the original's commit time.**

**Who found it.** An attack on the fix of bug 3504.

**How it showed.** An event with no creation time of its own was too large for its dead letter. Its replay had the time of the replay, where a smaller event keeps the original's.

**Cause.** A replay fetches such an event from its stream, and copied it as it was.

**Fix.** It fills the time in, as a letter does.

**Cost.** None.

**Test.** The conformance case *any event can be a dead letter, and be replayed*.
