# Bug 270: an event that crashed its processor never became a dead letter

**A member tells its coordinator when it calls its handler on a partition that is new to it, and when the handler returns. The
coordinator saves the calls that were open when their members went away, and the next owner acts on them.**

**How it showed.** [The entry on dead letters](../dead-letters.md) admitted it. A handler that panics, exits or runs out of memory on one
event did so after each restart, and held up all of its member's partitions for ever. All four libraries had it.

**Cause.** Attempts were counted in the memory of the process that crashed.

**Fix.** The coordinator counted crashes, until [only handlers made dead letters](../only-handlers-make-dead-letters.md). The dead letter
still commits with its offset, so each event has its effects or its letter exactly once. These rules protect an innocent event:

| what could be blamed on it | the rule |
|---|---|
| the crash of another event in its batch | Events of a crashed call are tried one at a time. Only a call with one event counts. |
| a restart or a rebalance, even in an outage | A call ends when the handler returns, before its commit. An orderly stop ends it too. |
| kills that do hit its handler | Each call that returns clears the count, and the limit is at least 3. |
| a slow handler whose member was removed | That member can still say that the call has returned. |
| the crash of another processor in its process | An event that has crashed alone [has the process to itself](bug-274-blamed-for-another-processor.md). |

To announce every call would add two round trips to each commit. A crash moves the partition, and the next owner meets the same
events first, so only first calls are announced. An unannounced crash therefore follows some progress, and cannot repeat for ever.
A count in the offset's row would have needed a new kind of entry in the log, and a commit for each call.

**Test.** The conformance cases `crashes` and `restarts`, for every library, and three stories at the end of `sim/tests/sim/groups.rs`.

**Cost.** Two round trips for a member's first commit in each partition. After a crash, the events of that call commit one at a time. The
protocol has a new request, without which a library goes on as before. A group's row has crashes at its end, where an older version stops
reading. A failover of the coordinator forgets the calls in progress, which costs one more crash.

**Review.** An independent review made dead letters of healthy events in every library: see [bug 274](bug-274-blamed-for-another-processor.md) and
[bug 275](bug-275-outage-counted-as-a-crash.md). It found no way to skip an event or to apply one twice.
