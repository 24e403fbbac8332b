# The edges of the data path

**Clients' sockets stay on epoll, and the direct Protobuf codec stays. The client library and the generator touch less cold memory, and set fewer timers.**

## The problem

At 250,000 updates a second, the budget is 28 µs an update for the generator, 14 for the nodes' client sockets, and 3 to parse, plan and answer.
They took 45 to 60, 19 and 11.5. A profile of the generator's gateways had 51 µs: 26 in the kernel, of which 20 in `send`, and no other function above 0.8.

Unless a table says otherwise, its figures are from a 32-core AMD VM with a load average of 25 to 70 from other work. They compare variants, and say nothing of Kore's speed.

## The kernel's part

A throwaway C program made 50,000 requests a second over loopback, of 70 and 850 bytes, and answered each 3 ms later. Each side was one thread, in rounds of 400 µs.
With 750 connections, each is as busy as in the main job at 250,000 a second. The server's µs for a request, in three runs:

| | 750 connections | 3,750 |
|---|---|---|
| epoll, `recv`, `send` | 10.3, 10.4, 11.8 | 10.8, 13.5, 13.6 |
| a round's sends in one io_uring call | 8.9, 10.3, 11.0 | |
| that, with multishot receives, a buffer ring and registered files | 9.6, 10.5, 11.3 | 13.2, 13.5, 14.0 |
| epoll, with Reno for BBR | 9.3, 10.6, 10.8 | |

**io_uring gained nothing that could be seen, so it was not built.** The time is TCP's, for both ends of the loopback, on sockets that have left the cache. The client's side took 11 to 13 µs.
So on that machine two bare requests cost each side over 20 µs, and no change of Kore's could meet the budget there.

The client's `setsockopt` after a pause looked like waste, and was to be removed. But it saves bare ACKs. Segments for a request, in single runs:

| the client asks for delayed ACKs | 750 connections | 1,500 | 3,750 |
|---|--:|--:|--:|
| never | 2.43 | 2.69 | 2.88 |
| after a pause of 25 ms, as before | 2.34 | 2.43 | 2.75 |
| **after 40 ms** | 2.34 | 2.41 | 2.64 |

Never asking took the most CPU in each of these columns, though three earlier pairs of runs showed no clear difference. So the call stays, after 40 ms, which is the kernel's own timer.
By the Poisson distribution, that is 7% of the requests at 250,000 updates a second, where it was 19%.

## The second codec

`cargo run --release -p kore-wire --example codec_costs` gives the least time for an update's two messages, with warm caches, in ns:

| | direct | generated |
|---|--:|--:|
| the client writes its calls | 190 | 810 |
| the node reads them | 755 | 1,100 |
| the node writes its responses | 98 | 165 |
| the client reads them | none | 220 |

So it saves 1 µs an update, for about 450 lines, and stays. A direct reader of responses could save 0.1 µs, and was not written.

Planning a batch takes 0.94 µs when warm. In a node's profile, parsing took 2.3 and planning 4.2, so most of their cost is cold code and memory. A plan straight from the wire's bytes could
save at most the parser's part, and would need a second planner for gRPC, HTTP and Kafka. It was not built.

Two small changes failed. Inlining the parser, with a short path for varints of one byte, gave 770 ns against 752. Encoding sub-batches with `postcard::to_extend` gave 1,215 against 947.

## The client and the generator

Runs in turn were useless on that machine: one binary varied threefold. So the variants ran **side by side against one cluster**, each with one thread, 200 clients and 10,000 or 12,000 updates a second.
Their ratios then repeat within about 3%. The figures are the generator's µs for an update, with a consumer that reads every variant's events. Each column of a block is one run.

| | | | | |
|---|--:|--:|--:|---|
| before | 62.2 | 73.6 | 67.7 | |
| a client's small maps inline; futures that hold no copy of the request; direct varints; two histograms fewer | 59.8 | 71.6 | 64.2 | kept; not measured one by one |
| and no kernel timer for an arrival before the next poll; the 40 ms above | 58.2 | 67.1 | 61.2 | kept |
| | | | | |
| rounds of 375 µs | 61.9 | 60.1 | 52.5 | |
| rounds of 900 µs, which add 1 ms to the median | 55.8 | 55.1 | 44.5 | kept, for threads with 24,000 updates a second |
| Reno in the client | 61.5 | 59.9 | 50.4 | dropped |
| small pages | 61.5 | 61.1 | 50.5 | no change |
| | | | | |
| an update's bytes are made before its read | 66.9 | 62.3 | 63.5 | |
| after it, so that they are still cached (`c20e45e6`) | 65.8 | 61.7 | 63.3 | dropped: 1%, and harder to read |

Prefetching a connection's state and a response's contents in the node (`59c326fc`) showed no clear gain, in one pair of profiles at a load average of 200 to 300. That settles little.

**The budget is missed.** What is left is flat. An update has about sixteen objects on the heap, and each is cold again when its answer comes.

## The generator's cores

On 32 cores a local run kept the gateways to ten, at any rate. To offer 400,000 a second they would have had 25 µs an update. They now take one core for each 28,000 once that is more than ten, which allows 35 µs.

One thread for each 18,000 updates, in place of 12,000, was a wrong guess, and was taken back. On a VM whose host was busy an update cost 80 µs, so such a thread would have fallen behind, and Kore would have been blamed.

## Live tails

The pause between pushes already bounds the pages to about 50,000 a second on each node, whatever the rate. Profiles had 2 to 2.4 µs an update in the nodes, and 3 in the consumers. So only the head of a page was changed, to use the direct codec.
Its gain was not measured.
