# Bug 275: outages, rebalances and orderly stops were counted as crashes

**A library repeats that its handler has returned until the coordinator has heard it. A member that is removed for a slow release has not crashed.**

**How it showed.** By a review of [bug 270](bug-270-crashing-event.md). Each of these counted against a healthy event, and three in a row made it a dead letter:

| what happened during the handler's call | cause | fix |
|---|---|---|
| The member was cut off until its session ended. | It said only once that the call had returned. | It says so again after each poll, under the member ID that made the call. |
| The group rebalanced, and the member was too slow to release a partition. | Every removal counted. | The coordinator drops that member's call. |
| A static member in Rust was stopped. | Only `leave` ended a cancelled call, and a static member does not leave. | `Processor::close` ends it. |

A new coordinator whose map was behind could also have called the announced stream unknown, which ends a processor. It now waits for the map, as for a heartbeat. That was found by reading.

**What remains.** A process that is killed while its handler has one event alone looks exactly like a crash. See [bug 278](bug-278-frequent-kills.md).

**Test.** The conformance cases `outages` and `stops`, in `bystanders.rs`, and `a_member_that_is_too_slow_to_release_its_partitions_has_not_crashed` in `sim/tests/sim/groups.rs`.
Without the fix, Rust passed `outages` by winning a race. The other libraries failed it.

**Cost.** None.
