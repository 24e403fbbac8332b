# Bug 274: a healthy event became a dead letter when another processor crashed its process

**While a handler has an event that has crashed one before, no other handler of the process runs. Nor does such a call begin within 10 seconds of a handler's panic.**

**How it showed.** By a review of [bug 270](bug-270-crashing-event.md), in all four libraries. One processor's handler took two seconds. Another processor
in the same process crashed it three times, and the first one's event went to the dead letters.

**Cause.** Only events that had already crashed a handler took turns. So the first crash of each bad event was counted against a slow event elsewhere, and bad events
seldom come alone. A panic also released its turn on the way out. The slow event then began its call in a process that was about to end, as often as a single bad event was tried.

**Fix.** The lock is now a readers-writer lock. Every call of a handler shares it, and a call with an event that has crashed holds it alone. So the crash of another
handler is counted against an event at most once, and the limit is at least 3. After a panic, such a call waits until the process has had time to end.

**Test.** The conformance cases `neighbours` and `dying_process`, in `bystanders.rs`.

**Cost.** After a crash, the other processors of a process wait for one call, and that call waits for theirs. Since [bug 277](bug-277-handlers-wait-for-each-other.md), neither
waits for over a minute. An application that survives a panic waits 10 seconds before each further attempt at that event.
