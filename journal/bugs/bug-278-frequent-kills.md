# Bug 278: frequent kills made dead letters of healthy events

**Before an event's last attempt, its process must stay alive for 10 seconds. One that is being killed again and again dies in that wait, which does not count.**

**How it showed.** By a review of [bug 275](bug-275-outage-counted-as-a-crash.md). A Go processor was killed after 0.1 to 1.5 seconds of each life, about 180 times, while
6,200 events or more arrived. These are the dead letters, with a policy of 3 attempts and of 5:

| the handler takes | before | after |
|---|---|---|
| 0 or 20 ms | 0 and 0 | 0 and 0 |
| 200 ms | 4 and 0 | 0 and 0 |
| 700 ms | 27 and 2 | 0 and 0 |
| 2 s | 53 and 32 | 0 and 0 |

**Cause.** A new process meets the same event first. If it lives for little longer than a call takes, kill after kill finds it in the handler with that event.

**What remains.** The kernel ends a process that is out of memory with the same signal as an operator. So no rule can give up on [an event that does that](bug-270-crashing-event.md), and
yet spare every event whose calls are killed. A dead letter now takes as many kills in a row as the policy has attempts, each inside the handler, and the last after 10 seconds without one.
The event is then in the dead letters, exactly once, and can be replayed.

**Test.** The conformance case `kills`, in `bystanders.rs`. All four libraries failed it.

**Cost.** An event that does crash its process becomes a dead letter 10 seconds later. Its processor does nothing else during that wait, so one that has got that far makes no progress until it lives for 10 seconds.
