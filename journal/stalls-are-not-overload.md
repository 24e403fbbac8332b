# A stall is not overload

**A call fails for overload only when waiting cannot help it. A library holds a refused call until the gate opens, unless the overload has already outlasted the call's timeout. A gate closes early only if the load has risen.**

## The problem

[The gate](overload-gate.md) closed on any backlog that grew for half a second, and then refused all that had waited 30 or 60 ms. Libraries did not retry those calls.
Its design took a stall's backlog to be large but draining. In fact that backlog leaves the sockets slowly, and each get that is served brings a batch, so it grows for a long time.
A peer's share also closed the gate of any shard with a queue, so one stalled node could close many. On [forty machines](runs/forty-machines-with-budgets.md), 8% of the updates failed at half the job's rate. Release 0.3.0 had only delayed such calls.

## The design

| question | answer | why |
|---|---|---|
| What does a library do with a refused call? | It holds the call, unsent, and gives it the last ticket, which passes no share. | It costs the nodes nothing, and cannot take the place of a new call. So it needs no retry budget. |
| When does the call go? | When the gate opens. A closed gate's share stops at 999, which passes every new call. | A gate that is ready to refuse would drop most of the held calls again. So it also waits up to 2 s for its peers' gates. |
| When does it fail? | With an eighth of its timeout left; or at once, if the overload was a whole timeout old when the call began. | Waiting has then just proved vain. A long overload leaves no backlog behind it. |
| And a call with a long timeout? | After 5 s it draws a new ticket ten times a second. | An overload that never ends would starve it. |
| How does a shard know a stall? | From some time in the last 8 s until now, requests have come no faster than in the second before that time. | It holds whoever stalled: the thread, a peer, the network or the client. |
| And if the shard has become too slow? | The gate closes once a wait of a second has stood for 3 s, or after 8 s. | Deadlines are then at risk. |

The second rule is needed although calls are held. A gate takes about 1.5 s to open again, which a call that has sat out a stall of 3 s does not have.

## On a busy machine

Three nodes of one shard and 600 clients shared 26 cores with other work, at a load of 60 to 200. So the capacity drifted, and these single runs of 12 to 16 s show only large effects.
Stalls were SIGSTOP, repeated for about 8 s. "After" is the first form of both rules, before the [mends below](#wrong-guesses). The two rules were not measured apart.

| stall | offered a second | failed before | failed after |
|---|--:|--:|--:|
| all nodes, once for 3 s | 16,000 | 27,547 | 171 |
| some nodes, for up to 1 s, with gaps of 1 s | 16,000 | 80,613 | 0 |
| all nodes, 1 s in every 2 | 8,000 | 50,489 | 0 |
| the same, which is probably more than they could bear | 16,000 | 63,480 | 15,376 |
| all nodes, 0.3 s in every 0.6 | 8,000; 16,000 | 0; 22,151 | 0; 15,056 |
| one node, 150 ms in every 200 | 16,000 | 0 | 0 |

## On a quiet machine

Two clusters ran side by side on a 32-core AMD EPYC VM with no stolen time. Each had 16 cores for three nodes of one shard, 12 groups, 1,000 clients and one consumer group. Data was in memory, and the builds had no LTO.
Release 0.3.0 (`aee78dda`) and the final rules ran in turn, twice each. All runs were verified. The scripts are `lab/` in `65786243`.

| stall, at 16,000 updates a second | failed with 0.3.0 | failed now |
|---|--:|--:|
| all nodes, once for 3 s | 29,071; 274 | 1,587; 26 |
| all nodes, 1 s in every 2 | 0; 0 | 0; 0 |
| all nodes, 0.3 s in every 0.6 | 9; 19,566 | 0; 0 |
| some nodes, for up to 1 s, with gaps of 0.5 s | 0; 0 | 0; 0 |

We did not record the errors of the first row. Its slowest updates took about 5 s on the busy machine, so they probably ran out of time.

The most that a probe of 4 s committed was 54,000 a second. The six probes ranged from 31,000 to that, so the capacity is not well known. These runs are of the final rules only.

| offered | thousand commits a second | p99 of commits in each second after the first, in ms |
|---|--:|---|
| 109,000 for 58 s | 43; 40 | 111 to 180 |
| 71,000 for 58 s | 43; 42 | 115 to 164, but over 250 in four and five seconds, and up to 1,638 |
| … and then 22,000, after either | | 15 to 26 in the first second, and 6 to 17 after it |
| 109,000 with `--hot-share 100` | 49; 50 | 123 to 295, and 4,456 in one second |
| 109,000, and the hot leader is killed | 38; 41 | 131 to 295, but 279 and 508 around the kill |
| 71,000 with `--impatient` | | 3,500 to 5,200, with a generator that ran 2 s late |
| 109,000 for 1.5 s, and then 22,000 | 18,000 failed of about 260,000 | up to 5,243 |
| 27,000 in fourfold bursts | all, with no failure | 156 to 360 |

So a lasting overload committed 74 to 80% of the best probe.

## Wrong guesses

- **That a gate stays closed throughout an overload.** One opens when its peers' refusals relieve it. Its held calls then closed it again, libraries took that for a new overload, and the cycle never ended. The p99 of commits was 2 to 5 s in most seconds.
  Now an overload ends only after a break of 3 s. A gate that has just opened beside overloaded peers takes no backlog for a stall's.
- **That the overload's end is worth any wait.** An import with a timeout of a minute was held for all of it, while new calls were served. The test of a flooded node found that.

## A second reading

It found no wrong answer, and no test that failed by chance.

- On three nodes with a flooded leader, 3,079 appends went through a follower's HTTP port and the Python library. The leader was stopped three times while its gate was closed.
  Every commit was in the stream once, no refused append was, and none of 83 cancelled calls committed more than a second after its cancellation.
- A node holds the calls that it forwards. So in an overload's first 5 s, an HTTP client of a follower got its 429 after 4.3 s, and later after about 10 ms. The manual did not say so.
- The fault suite's `overload` and `surge` passed three times, once with Kafka's clients.
- At a load of 200 to 300, the test of a flooded node passed 32 times, and the libraries' scripted cases 29 times. Nine of those runs had one core, and in 14 the processes were stopped at random for up to a second.
- The simulator's test of a short backlog now waits 10 s between its bursts. A test of the gate covers the shorter silences, after which an overload is noticed within 3.2 s.

## Options that were not built

| option | |
|---|---|
| Retry from the budget, as 0.3.0 did | A budget of 50 retries and a tenth of the calls does not cover one client's share of a long stall. Under a lasting overload it makes a tenth of the calls late. |
| Three seconds of grace for every backlog | It would also replace the test for a bulk load. But every call of a real overload's first seconds would be slow, and not only the excess. |
| Give an application's repeats the last ticket too | It would keep `--impatient`'s late updates out. But a batch whose outcome is unknown could then not be settled while the overload lasts. |

## What is left

- A held call that is served is a late commit. So the first seconds of an overload can have a p99 of seconds, where they used to have failures.
- A stall of 3 s still fails a few updates, and a surge fails those that cannot be served within their timeout.
- A new client does not know that an overload has lasted, and holds its excess for a timeout.
- Held calls all go within 100 ms of the gate's opening. Those of a long surge can close it again.
- The test for a bulk load is still a heuristic. If it errs, calls are now held, and no longer failed.
- Dropping a Rust call's future does not cancel it, so a held call may still be sent, up to its timeout.
