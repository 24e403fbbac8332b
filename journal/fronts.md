# Serving thousands of quiet connections

**Decision.** Each thread polls its own connections, and a connection has no task or buffer of its own.

## The problem

The threads that serve clients took 70 µs of CPU for each update, at 50,000 updates a second
(`81b7722`). That is 2.26 requests and four consumers, and nearly half of what the target allows for
everything. Each connection had a task, two buffers and a queue of answers, and each request took a
shard's lock by itself. The aim was 30 µs.

All figures are single profiles of 1.5 to 3 s, of three local nodes on a 32-core VM that ran nothing
else. They are µs for each update, summed over the nodes.

## What was tried

**A few threads, each with its own poll** (`2abc537`). A connection is one slot, with no task and no
buffer unless a message is cut short or its client is slow. Jobs go to each shard once a round, and
answers come back once a round. A short read is taken to have emptied the socket.

| at 50,000 a second | pipelines | of which kernel | consumers |
|---|--:|--:|--:|
| a task for each connection | 69.7 with consumers | 36.3 | |
| 4 fronts a node, rounds up to 300 µs apart | 60.6 | 34.9 | 8.7 |
| 2 fronts | 49.0 | 31.9 | 8.5 |
| 2 fronts, rounds 1 ms apart | 43.9 | 29.1 | 8.4 |
| the same, with Reno for BBR | 45.2 | 30.1 | 9.1 |

The last three rows were throwaway patches, and also have the client of `3d67a23`.

The first result was no gain at all. We had blamed tokio, whose functions were high in the profile.
But they were only the first to touch cold memory, and the misses moved to whatever came next. What
helps is a fuller round: with three calls in a round, the code is as cold as the data. So the design
pays off only as load rises, or when threads are fewer. It is also what let a shard serve its own
sockets, which [cores.md](cores.md) went on to do (`8ba9bc9`).

Of the kernel's 29 µs, 10 were wake-ups, mostly (we believe) of the generator's threads, which on
loopback are charged to the sender. Once the generator worked in rounds too, all wake-ups by shards
came to 3.7 (`b89e528`, 110,000 a second). The other 19 are a poll, a read and a write for each
request, with TCP's work for both ends. No socket option that we tried touched them.

**No generated messages in between** (`b89e528`). A call is read straight into the model, and a
receipt or a row written straight from it. The reader knows only the usual form of a call and leaves
all else to the generated code, so it need not know Protobuf's rules for merging, nor word any error.
A test compares the two on every change of one byte, and the fuzzer on anything. Decoding and
translating were about 4 µs of the profile before. The gain was not measured by itself.

**Not tried: io_uring.** It would save the system calls' own cost, which was about 3 µs, and none of
TCP's.

## Where it stands

The last profile in which fronts had threads of their own shows 48 µs for pipelines and 6 for
consumers (`55586c6`, 80,000 a second), before the last two changes above. Since then their cost is
mixed with the shards', and an attempt to unwind stacks under load upset the run. Taking away what
has gone leaves an estimate of 35 to 40. The aim of 30 was not shown, and was probably missed.

A front reads and writes through `Read` and `Write` in one place each (`api/framed/connection.rs`),
which is where TLS would go.
