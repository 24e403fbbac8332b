# A retry storm that feeds itself

**A client recognizes a call that repeats one which has just failed, and sends repeats only as fast as the cluster serves them. New calls never wait for that.**

## The problem

Callers with short timeouts retried at once. After two failovers, commits halved for half a minute, at up to ten attempts each.

The retry budget sees only the library's own retries, and shedding starts only after a node says `busy`. A timeout does neither. A backlog of B callers with a timeout of 100 ms offers 10 B calls a second.
So a pause of 0.2 s triples the load. Calls then take longer than their timeout, new callers join the backlog, and it never drains.

`kore bench orders --impatient --fault kill-two-hot-leaders` shows it. At 70,000 a second it needed no fault: the slow first second of the run was enough.

## The options

| option | |
|---|---|
| Shed after timeouts too | Not built. A shed call fails at once, so its caller spins. |
| A window on all of a client's calls to a node | Not built. Calls for one unavailable group would fill it, and starve the others. |
| A window for each group | Not built. One call for each of 48 groups and 2,500 clients is already a storm. |
| Count the next call to a partition as the repeat of a failure | Not built. It would hold up callers that never retry. |
| **Know a repeat by its keys, and give repeats turns** | Kept. |

A copy of a repeat costs a turn, and a served repeat gives it back. Each answer within a quarter of its timeout earns a quarter of a turn. So the repeats in flight are a window that grows while the cluster has room, and
shrinks by one with each failure. Repeats for a group that is down add at most a quarter to the load. A repeat waits for its turn until its deadline, and the newest goes first, as it has the most time left.

## What else fed it

- **Each timer reviewed all of a client's calls,** and rebuilt their map. A backlog with short deadlines so cost the square of its length. A timer now reviews only the calls that are due.
- **The first form of the pacer did not drain a client that was itself short of CPU.** Its answers waited in its own run queue, so none looked prompt. Its callers waited there too, so returned turns found nobody and overflowed.
  The Rust client now takes its timer's lateness off an answer's time, and all four keep turns for callers that have just been told of a failure.
- **A gateway of the generator that fell behind began every overdue update before it read any answer.** It now lets its other tasks run after 128. The wait still counts in the latency.
