# Threads and connections

**Decision.** Threads hand work over once for each pass of the event loop, and never once for each request.

## The problem

The workers are pure, so somebody has to give them threads, a disk and sockets. One order update is
a get and a batch over three partitions with three replicas each: some twenty messages and nine log
entries, each of which could wake a thread. In the first profile (`850c25d`) eight of the top nine
rows were the kernel switching to a thread, 22% of the samples together. The edge is built around
one rule: **hand over once a round, never once a request.**

Most of what follows is argued and not measured. The 32-core machine had a load average of 70 to 130
from other work throughout, so no figure here says anything about capacity.
[rounds.md](rounds.md) and [cores.md](cores.md) have the measurements that followed. They overturned
several of these choices: a shard now serves sockets itself.

## What was chosen

| | chosen | instead of | why |
|---|---|---|---|
| inbox | a vector under a lock, swapped whole | a channel | One lock a round, and a busy worker is never woken. Clients and peers need different plans for being full. |
| sending | the worker writes to its own socket for each peer | a writer task for each peer | One thread fewer on every hop, and no shared lock. It costs a connection for each worker and peer. |
| replies | one task a round, which wakes the clients' tasks | a wake-up from the shard for each | The hot shard is the scarce thread. |
| pipeline | the answer stream also polls the calls | a task for each call | No task, timer or channel for a `direct` call. The worker keeps the deadline. |
| flush | one thread takes all that gathered during the last sync | a timer | A lone write waits for nothing, and a slow disk gets larger flushes by itself. |
| tails | a mark for each partition, and a read when the connection has room | a queue for each consumer | A stalled consumer holds one push. Pushes are 2 ms apart, so that each covers many partitions. |
| runtimes | one for clients, one for peers | one for both | A flood of requests must not delay heartbeats. |

Rounds do lengthen under pressure, as intended. With 20,000 updates/s offered and the machine at a
load average of 88, a shard was scheduled about 1,700 times a second. With 30,000 offered and the load
average at 130 it was 30 to 220 times (`0e7981b`, one node, two seconds each).

## Making the end of a connection mean something

A peer may vouch for a restarted node's disk only if it heard the node until its process ended. TCP
gives an orderly end when a process dies, but also when a live one closes a socket, and when one dies
with heartbeats still in its own buffers.

The first plan was to reset on every deliberate close. That misses the last case. So a socket is set
to reset on close *whenever anything waits outside the kernel*, and from its opening until its first
backlog has gone. The kernel can then send an orderly end only for a process that died with nothing
left to say. Nothing flows back after the handshake, because unread bytes would turn that end into a
reset.

That was still not enough: a connection that had carried no heartbeat could end in order after the
last ones were lost with the connection before it. `33b1a35` counts such an end as broken.

On real processes (`ec59fb7`, one run): with one of three nodes dead, a second was killed and
restarted, and a write committed 2.3 s later with no operator. Two seconds of that is the wait that
the witness rule asks for.

## Tried, with no verdict

A single-threaded runtime for each client thread, in place of one work-stealing runtime. It keeps a
connection on one core, but a shard must then wake up to one thread for each runtime in a round. It
was a throwaway patch on `0e7981b`, run on the main job with 30,000 updates/s offered for 8 s:

| | commits/s | server CPU for each update | load average |
|---|--:|--:|--:|
| work stealing | 2,400 | 922 µs | 133 |
| a runtime for each thread | 8,900 | 377 µs | 117 |
| work stealing again | 12,600 | 301 µs | 111 |

The two runs of the same code differ more than the rivals do, so the shorter code stayed. It deserves
a second trial on a quiet machine. The first run ended not verified, with consumers 54 s behind; its
report was not kept, so checks that timed out are only the likely reason.

## Known costs

- An envelope still wakes two threads on arrival: the socket's and the worker's. Workers could poll
  their own sockets.
- At start every worker reads and checksums the whole log, to keep its own part.
- An idle node with 512 partitions and five shards used 6% of a core (`ec59fb7`, over 3 s).
- On a disk with no room at all for the log, the node's leaders stall, and refuse reads as well as
  writes. The reserve is there to stop Kore itself from getting that far.
