# The Java client

**The decision.** The Java library uses blocking sockets with a reader and a writer thread for each node, and the generated
Protobuf messages. A call is a state machine that never blocks, and its future completes on a pool, away from the sockets.

## The problem

A Java gateway wants both blocking calls and `CompletableFuture`s, on Java 17, which has no virtual threads. A callback
that blocks on a connection's thread would stop that connection, and the client would then suspect a healthy node.

## The options

These were argued, and only the last of each pair was built.

| question | not built | built |
|---|---|---|
| The transport | Netty, or NIO with `SSLEngine`. It needs fewer threads, but either a large dependency or a TLS state machine. | `Socket` and `SSLSocket`. The cost is two threads for each node, which matters in a cluster of hundreds. |
| The encoding | A direct one, [as Go has](client-libraries.md#gos-encoding). | The generated messages. Under load they were near enough to Rust. |

## The figures

They are from the benchmark of `cargo xtask sdk --bench`, with three nodes on one 32-core machine, their data in memory, and
Java 17 with the serial collector. Each is the median of five runs of 4 s, taken in turns. **Other work kept the load average
near 150.** So no median in this table met the main job's limit of 20 ms, and these are rates, not capacities. They should be
measured again on a quiet machine.

| the client's cores | updates in flight | Rust | Java | ratio |
|---|---|---|---|---|
| all | 8 | 828/s, 142 µs | 856/s, 303 µs | 1.03 |
| all | 32 | 990/s, 133 µs | 899/s, 276 µs | 0.91 |
| all | 128 | 3,246/s, 76 µs | 3,117/s, 140 µs | 0.96 |
| all | 512 | 3,975/s, 59 µs | 6,126/s, 66 µs | 1.54 |
| one | 1,024 | 5,416/s, 51 µs | 6,326/s, 64 µs | 1.17 |

The microseconds are the client's CPU time for one update, with its four consumers and the JIT compiler. The cluster set the
rates, and a ratio above 1 is noise. Two shorter series gave 0.76 to 1.37. Where the client is the limit, its CPU time is its
capacity, and that would be 0.8 of Rust's on one core. A shorter run on two cores gave 0.6. With little to do, Java takes
about twice Rust's CPU time.

One later series, of three runs of 3 s at a load average near 110, met the limit with 32 updates in flight. Rust's capacity
was 5,041/s and Java's 4,110/s, a ratio of **0.82**. With 128 in flight, the rates were 6,826/s and 5,292/s, or 0.78.

The guess was that completing futures on the reader's thread would be much cheaper. On one core it was not: 5,958/s and 96 µs
in the same series, against 6,326/s and 64 µs with the pool. So the pool is the default, and `ClientConfig.executor` has the other.

The conformance suite with `--rounds 12 --strict` recorded 111,436 calls from Java and Rust through 12 kills and 12 freezes,
with no violation. The longest pauses were:

| library | calls on a busy client | one call at a time | a tail | a group's member |
|---|---|---|---|---|
| Rust | 617 ms | 478 ms | 354 ms | 675 ms |
| Java | 401 ms | 546 ms | 401 ms | 388 ms |

## Closing a consumer

Kafka's consumer commits its last poll when it is closed. In a `try` with resources, an exception halfway through that poll's
events then loses the rest. So `close` commits only the earlier polls, and `leave` is the call that commits the last one too.
