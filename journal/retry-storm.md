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

## What a review changed

- **A full stream's callers took all the turns,** and most were told `busy` in place of the stream's name. A refusal for lack of room now makes no repeat.
- **The same bytes in another table or stream looked like a repeat.** A digest now has the table, the routing key, and an event's stream and key.
- **A node's forwarding client had one pacer for all its callers,** so one caller's failed get delayed another's. It now paces nothing.

Repeats for a busy partition still compete for turns with a healthy partition's, on one client. That only delays them: one that gets no turn is unsent, and is reported as not attempted. Reading the socket's hand-over and the direct write found no fault.

## What it gave

Three nodes and the generator had 16 cores of a busy 32-core VM, with data in memory. Timeouts were 100 ms, and runs lasted 14 to 16 s. All were verified. These are all the runs that were made.

| offered | client | committed a second | failed | attempts for a commit | p99 back within 20 ms, after the second kill |
|--:|---|--:|--:|--:|---|
| 70,000 | before | 35,700 | 439,000 | 3.44 | never; 33,000 a second at the end |
| 70,000 | the first pacer | 50,600; 51,300 | 227,000; 201,000 | 1.29; 1.30 | never |
| 70,000 | the kept one | 59,900 | 10,175 | 1.32 | not in 8 s, but falling |
| 70,000 | the same, with later nodes | 68,500 | 5 | 1.13 | not in 8 s: it fell from 2.2 s to 0.9 |
| 50,000 | before | 50,000 | 0 | 1.007 | 0.7 s |
| 50,000 | the kept one | 49,900 | 0 | 1.006 | 3.9 s; it was 15 to 28 ms after the first second |
| 50,000 | the same, with later nodes | 49,900; 49,900 | 0 | 1.001 | 0.6 s; 0.6 s |

70,000 was beyond capacity there: with no fault, p99 was 40 ms, and the generator's four threads were four fifths busy. They limit how fast the backlog drains. At 50,000 the old client did not storm in its one run.

The other four libraries were later run on a busy machine with debug nodes. Each had 200 callers with timeouts of 100 ms, which repeated every failed batch at once while a node was frozen for 3 s. Every batch was applied once, and no storm lasted.
These are the commits a second before the freeze, and from 2 to 5 s after it:

| library | before | after |
|---|--:|--:|
| Go | 11,200 | 12,800 |
| Python | 1,200 | 3,700 |
| Java | 9,200 | 8,700 |
| TypeScript, three runs | 5,800; 6,500; 15,100 | 2,900; 10,000; 11,500 |

## Refusals

A refusal costs a node as much kernel time as an answer. Shedding aimed at one refusal in six, and did not count those that were retried. Reads now aim at one in eighteen, and are not retried while they are being shed.
Against a scripted node that is offered twice its capacity, refusals fell from 27% of its calls to under 10%. That was not measured on a real cluster.
