# Leads on wrong answers

**Of the suspected losses and wrong answers that tests of the core left as leads, one was a new bug. This says how each ended.** A lead is refuted by reading unless a run is named.

| lead | end |
|---|---|
| A pause during a doubt shows keys late. | [Bug 2602](../bugs/bug-2602-pause-in-a-doubt-shows-keys-late.md), fixed. |
| An event passes a revoked condition. | [Bug 1108](../bugs/bug-1108-event-passes-a-revoked-condition.md), fixed. |
| A node forgets whom it has fenced if neither copy of its epochs can be read. | Fixed: `epochs::read` fails then. |
| A snapshot checks for overdue rows only before its cut, and no sweep runs in a doubt or behind a fence. | Refuted. Each try of a cut follows a new probe, which waits for rows in doubt too. So every row was alive after the scan began, and nobody has seen it gone before the cut, which needs its deletion. A get promises no more. |
| An HTTP page's `end_offset` may not cover a write that a get has shown. | Refuted. It is no request for the end offset: `openapi.yaml` says that its replica may lag, and `stream.proto` that it is "as far as the serving node knows". |
| A live cursor, or a page's offset, goes on in a new table or stream of the same name. | Refuted. It does, and gives the new one's rows as they then are. No key exists throughout such a scan, and nothing of the dropped name is read. |
| `wake_queued` votes by an unchecked time. | Refuted. The holder's put was stamped after the waiter arrived, so the waiter was in flight at that time. |
| A repeated slice of a checkpoint loads request IDs twice. | Harmless. Both copies leave with their bucket. |
| A jump of most clocks in a doubt stops writes with generated IDs. | No wrong answer: they are not attempted. Those IDs were dated by the caller's clock alone, and the protocol also asks for the nodes' `time_ms`. |
| A key that was put as its partition served again was [deleted 6.8 s late](promises-with-shared-groups.md#a-key-that-is-deleted-late). | Not reproduced. In 48 simulated runs of those faults, with each replica in each role, the key went within 0.14 s of its TTL. Nobody was shown the key, and its delay was the outage's length, as in [bug 1613](../bugs/bug-1613-deleted-late-after-a-reboot.md) and [bug 2604](../bugs/bug-2604-expiry-stays-early-after-a-doubt.md). That it had either cause is not shown. `a_put_that_waits_for_a_rebooted_replica_to_be_trusted_expires_on_time` keeps the story. |
| A batch was [stuck at "too old"](twenty-six-failing-seeds.md#not-explained). | Not reproduced, in 2,000 fresh seeds of `--transactions`. `is_misdated` refuses every fresh copy only while the log's epoch and the nodes' differ. A leader logs a leap if its node is ahead, and since `312ef5d0` tells its node if the log is. |
