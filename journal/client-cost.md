# What a client costs

**Decision.** A caller now writes to the socket itself, and the load generator batches its work. That took
an update from 107 µs to 43.

## The problem

The generator shares the machine with the nodes, and took 107 µs of CPU for an update at 50,000 a
second (`81b7722`): 91 in the clients' threads, 35 of that in the kernel, and 9 in the consumers.
At 150,000 a second that would be half the machine.

The profile had no peak. Its top entries were `memmove`, popping a channel, allocating and dropping
a `Bytes`, which are all places where memory is first touched. With 2,500 clients, each connection
is used a few times a second, so whatever belongs to one client is never in the cache. A call touched
a channel, two buffers, its client's own copy of the map, and was copied twice on its way out.

All figures are from a 32-core VM that ran nothing else, and are single runs of 1.5 to 6 s unless
several are given. Runs of one binary differ by up to 6 µs.

## The floor

A throwaway C program sent 70 or 800 bytes on one of 7,500 loopback connections, at random times,
and another thread answered at once. Both sides used epoll and did nothing else. CPU µs for a request:

| requests a second | threads | congestion control | client | server |
|--:|---|---|--:|--:|
| 100,000 | woken for each | BBR | 19.0 | 13.1 |
| | 300 µs naps | BBR | 9.4 | 10.1 |
| | 300 µs naps | Reno | 9.8 | 10.5 |
| 300,000 | woken for each | BBR | 14.8 | 11.2 |
| | 300 µs naps | BBR | 9.5 | 8.8 |
| | 300 µs naps | CUBIC | 9.5 | 8.7 |
| | 300 µs naps | Reno | 8.8 | 8.4 |
| | the same, and no quick ACKs | Reno | 9.3 | 8.8 |

An update is two requests, so **each side's floor is about 19 µs**, and only for threads that nap.
No socket option is worth setting. A client sent 0.3 to 0.8 bare ACKs for a request, and the call
that prevents some of them cost more than they did.

## What was changed

**The client** (`3d67a23`):

- A caller writes to the socket itself. A call within 0.5 ms of the last on its connection is left
  to a task instead, which sends all that has gathered in one write. So a client that pipelines
  still makes few writes, and nothing ever waits for company.
- Calls are encoded straight from the model, and shared with the dispatcher rather than copied for a
  retry. The price is that `wire/src/emit.rs` repeats the schema's numbers, which a test checks.
- Buffers belong to threads, and a process keeps one copy of each map. Leaders, health and
  connections are still each client's own, so that 2,500 clients meet a failure separately.

**The generator** (`da1baba`, `4c9dcb7`):

- A busy thread works in rounds, up to 0.8 ms apart, and there is one for 15,000 updates a second
  where there was one for 7,000.
- The gets that read finished orders back are gathered for 10 ms and sent by one client. Every order
  is still read. The job's own gets and batches go as before, each at once from a random client.
- An update's bytes are one buffer, and are fingerprinted when they are made.

## What it gave

Three nodes could not yet take 100,000 updates a second, so the generator was also run against a
throwaway server that answers from memory, with all verification on. Generator's CPU µs for an update:

| | that server, 100,000/s | three nodes, 45,000 to 60,000/s |
|---|--:|--:|
| before, `81b7722` | 79 | 107 |
| the client, `3d67a23` | 70 | |
| fewer threads, bunched checks, one buffer | 52 | |
| and rounds of 0.5 ms, `da1baba` | 43, 43 | 58, 64 |
| fuller threads, rounds of 0.8 ms and a smaller update, `4c9dcb7` | 40 | 43 |

The nodes became cheaper between the last two rows as well, and so disturb the caches less. Of the
last 43 µs, 22 are the kernel's, 17 the clients' and the verifier's, and 4 the consumers'.

Against the same server at 300,000 updates a second, `4c9dcb7` took 37, 43 and 43 µs, and 99% of
updates began within 1.8, 2.3 and 25 ms of their time. The cause of the last was not looked for. The
old generator took 56 µs there and was 6.3 ms late: load makes any of them cheaper.

With `--clients 8`, which pipeline deeply, 300,000 a second took 24.5 to 26 µs before and 15 to 18
after (three runs each, one of the latter at `da1baba`). 600,000 is more than their eight threads can do.

## What it costs

Rounds add latency, and it is counted against Kore. With eight clients against that server the median
went from 1.1-1.4 ms to 2.1-2.4, and the 99th percentile from 2, 3 and 16 to 8, 14 and 16. On three
nodes at 45,000 a second, rounds of 1.2 ms in place of 0.5 saved 5 µs and added 1.3 ms to the median,
which is why they are no longer. Below 3,750 updates a second there are none.

## Wrong guesses

- **That the library was most of it.** Rebuilding its transport gave 9 µs of 39. How the generator's
  threads wake, and how many there are, gave far more. Three threads in place of four saved about
  5 µs at 45,000 a second, presumably because a thread that is mostly busy keeps its core and cache.
- **That TLB misses were.** Huge pages for the generator alone gave 42 against 43, 56 against 58 and
  48 against 48, and were left out.
- **That BBR was dear.** See the floor.

What is left above the floor is flat: no function has more than 1 µs. The largest is the lookup of a
partition's leader, which is one cache miss.
