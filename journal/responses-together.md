# Reading responses together

**One task reads all of a thread's links, and prefetches what their responses need in stages. With smaller changes, the generator takes 6 to 9% less CPU.
The goal was a third less, and it is missed: most of the cost is TCP's, and the prototype pays that too.**

## The problem

At 140,000 updates a second on a quiet Zen 3, the gateways took 21 µs of their own code and 34 in the kernel for an update, and the consumers 4. The goal was 40 in all.

The other figures here are from six cores of a Zen 5 VM with a load average of 100 to 200, where the same code takes 75 to 90 µs. Each generator had one gateway thread, 250 clients and 7,000 to 9,000 updates a second.
Nothing here was run at full scale. Two generators were compared side by side, each with its own cluster, and their threads exchanged cores every 100 ms. Without that exchange, the core decided the result.

## The floor

An update is two sends and two receives. A send over loopback also runs the receiver's TCP, which is half of its cost. No read returned nothing, and no call changed an epoll set.
Samples of the clients' thread in 3 s, in one run of each at 7,000 a second:

| | kernel | own code |
|---|--:|--:|
| the prototype | 4,590 | 680 |
| Kore, before | 5,610 | 4,090 |
| Kore, with the changes below | 5,260 | 3,240 |

The kernel's functions and their order were the same. Kore's threads napped more than twice as often in these runs, and it reads every finished order back. So only the own code could shrink much.
It is 42,000 to 44,000 instructions and 30 to 32 allocations for an update, counted at a low rate with gets that the client confirms.

## What was changed

The changes were timed only together. The shares are of all the generator's samples, in one profile of each build, at 7,000 or 10,000 a second, so they show no more than the order of the gains.

| change | before | after |
|---|--:|--:|
| One task reads the ready links. It prefetches their clients, then their calls, then the requests, waiters and callers' tasks. Tokio's one-shot channel hid its address, so `Waiter` replaces it. | 8.7% | 4.2% |
| An update's bytes are made after its read, so they are in the cache when they are sent (`memmove`). | 2.3% | 1.3% |
| Latencies enter a histogram 256 at a time. | 1.3% | 0.3% |
| Threads append acknowledgements and deliveries to lists, and one thread matches them in bulk (the gateway's part). | 0.6% | 0.2% |
| Rows and receipts are decoded straight into the model. One task reads back a group of finished orders. | | not seen alone |
| A consumer finds a page's partition in hash maps, and a fingerprint needs no seeded hash of a long value (the consumer's µs, which are high at this rate). | 12.9 to 13.8 | 11.2 to 11.8 |
| A nested message's length is reserved from its value's size, so a large value is not shifted three times (instructions to encode). | 2,970 | 2,480 |
| Busy consumers poll every 2 ms, and gateways get a core for each 20,000 updates a second. | | not measured: both act only at higher rates |

Together, in µs of the whole generator for an update. Every run was verified.

| | before | after |
|---|---|---|
| in turn, 9,000 a second | 75.2, 75.0, 78.3 | 68.9, 70.5, 71.1 |
| side by side, 7,000 a second | 82.6, 83.8, 83.3 | 77.5, 77.6, 75.6 |
| in turn, `--secure`, 7,000 a second | 93.2, 97.7, 96.3 | 85.5, 90.6, 96.7 |
| in turn, 1,000 a second | 324, 334, 351 | 347, 374, 359 |
| side by side, 1,000 a second | 285, 297, 284 | 289, 285, 275 |
| the median in ms, in turn, 1,000 a second | 1.53, 1.64, 1.66 | 1.43, 1.56, 1.50 |

Side by side at 3,500 a second, the median was lower after the changes in five pairs of six. At 7,000, where the two clusters filled their cores, it was 2 to 11% higher in all seven pairs. The cause was not found.

## What it costs

A client that is shared by the threads of a runtime may now have all its links read by one task, where each had its own. Its responses always took one lock, but TLS and decoding ran in parallel. That case was not timed.

The verifier finds a lost or wrong event up to a second later. It makes the same checks.

## Naps

A nap took 32 µs of CPU in a loop that did nothing else. In the generator, rounds of 260 µs took 63.6 µs for an update, and rounds of 1,310 µs took 56.3, which is 27 µs for each nap. The longer rounds added 1.9 ms to the median.
An update waits for a poll three times: to start, and for each answer. So no order of a round's work shortens the wait, and the period stays as it was. Half of it would save about 0.5 ms and cost 3 µs at 160,000 a second, by those figures.

## What failed

- **A round in phases:** all reads, then all steps, then all writes, so that the kernel's code and ours do not evict each other. Reads apart gave 57.2 µs against 56.8, and writes apart 55.9 against 57.1.
  A call would no longer be written by its caller, so it was dropped. The commit is "client: try all reads, then all steps, then all writes of a round".
- **Fewer instructions.** A faster search of small maps, keys made a word at a time and the encoder's change above saved about 2% of them, and gave 60.3 µs against 59.8. The keys were changed back.
- **The guess that overlapping the misses would halve the own code.** It took off about a fifth. What is left is flat: the thirty dearest instructions have a quarter of the samples.

## Not built

- One socket for a client, with nodes that forward. [An earlier test](lean-edges.md) had a request cost a fifth less on a fifth of the sockets. But two thirds of all calls would take two more hops inside the cluster.
- A change to the nodes' side of these sockets. Their own code for them, with parsing, was about 3% of a node's samples, and no function had over 0.7%.
- A parallel preload. The generator used under half a core while the nodes stored 110,000 records a second.
