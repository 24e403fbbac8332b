# gRPC streams against framed TCP

**Decision.** The Rust client uses framed TCP, which costs about 60 µs less for each update. Nodes serve
both.

[client.md](client.md) predicted that leaving HTTP/2 would save a third of a request's cost, and
[rounds.md](rounds.md) could not find the gain among the nodes' other costs. Those have since fallen
by half, so the two were compared again.

At `5ca0e08`, `KORE_GRPC_PIPELINE=1` makes the client send its calls on one gRPC stream to each node.
The next commit removes it. What was measured is that change on top of `039cd63`: the main job with
2,500 clients and no preload, on three local nodes and 32 cores. The two ran alternately, for 3 s after
2 s of warm-up, and every run was verified. Ranges are over three runs, or two at 110,000.

| offered | generator's threads | | commits a second | median, ms | 99th percentile | nodes' CPU, µs | generator's |
|--:|--:|---|--:|--:|--:|--:|--:|
| 30,000 | 4 | framed | 29,700-29,900 | 8-10 | 22-26 | 272-284 | 56-60 |
| | | gRPC | 29,400-30,000 | 18-36 | 135-286 | 300-325 | 84-94 |
| 60,000 | 4 | framed | 59,600-59,900 | 7 | 11-12 | 178-193 | 43-46 |
| | | gRPC | 44,500-49,900 | 450-700 | 1,150-1,390 | 245-280 | 84-94 |
| 60,000 | 9 | framed | 59,800-60,100 | 6 | 12-19 | 185-196 | 56-65 |
| | | gRPC | 44,400-55,000 | 220-610 | 550-1,530 | 219-249 | 103-139 |
| 110,000 | 8 | framed | 109,100-109,400 | 11 | 23-45 | 143-145 | 49 |
| | | gRPC | 34,200-34,800 | 1,800 | 3,300 | 425-445 | 229-237 |

The runs at 30,000 were probably disturbed by other work: even the framed ones began 3.8 ms late at
the 99th percentile, against 0.7 to 1.2 in the rest. At 60,000 the largest node took 276-278 MB with
frames and 414-438 with gRPC.

**Framed TCP stays.** At the one rate that both could take, gRPC cost about 30 µs more for an update
in the nodes and 30 more in the clients, and no ranges overlap.

The collapse at higher rates overstates the difference, as the comparison is uneven:

- Shards serve framed connections themselves, on their own cores. gRPC is served by two threads in
  each node, on the few cores that are left, and those are the likely limit with nine generator
  threads. With four, the generator itself fell 100 to 190 ms behind.
- The framed client was tuned ([client-cost.md](client-cost.md)), and the other is plain `tonic`.
  But a caller that writes to the socket, buffers that belong to threads and sockets that belong to
  shards are what that library does not allow.

Nodes still serve the gRPC stream, for clients in other languages. A fleet of those should expect
the costs above.
