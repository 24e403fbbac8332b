# Client libraries in other languages

**The decision.** Each library speaks the framed transport alone, with no gRPC, to one [written protocol](../proto/README.md).
One suite tests them all through thin drivers, and holds the workload, the clock and the history itself.

## The problem

An independent review wrote a gateway in Go over gRPC. It needed 380 lines of routing, IDs and retries, and then paused
for 3.2 s on a frozen leader, because news of elections comes only on the framed transport.

## The transport

These were argued, and only the last was built.

| option | |
|---|---|
| Bind the Rust client, as Kafka's Python client binds librdkafka | There is one retry policy. But every platform needs a binary, and Go and Java lose their own schedulers and debuggers. |
| The framed transport for calls, and gRPC for groups and metadata, as the Rust client has | Every library would depend on gRPC and hold two connections to a node. Most gRPC stacks cannot send a destination first. |
| **Carry `Group` and `AlterCluster` on the pipeline too** | The server needed about 80 lines. A library then has one transport and one retry loop, and a heartbeat follows an election as any call does. |

## The suite

A driver could have run its own workload and written its own history. It would then be four times the code, on four
clocks, and a driver's mistake could hide its library's. So a driver only makes the calls that it is sent.

At first every library had one busy process, and Go paused for 219 ms on a frozen leader. That is less than its silence
timeout: it had heard of each election on its other calls, and its own detection was untested. So each library now also
has a process with one call at a time, and one with only a tail.

Six faults were planted in the Go library, one at a time, and the suite failed for each:

| fault | how it showed |
|---|---|
| no request ID | a fixed case |
| a silence timeout of 5 s | a pause of 2.98 s |
| a call in flight is not sent to the new leader | a pause of 2.44 s |
| an interrupted call is reported as not attempted | the checker: a refused batch had an effect |
| a tail resumes one offset late | the checker: offsets skipped |
| a consumer sometimes commits one offset too few | the checker: an event was processed twice |

It found two faults in the Rust client, the first of which the Go library had too.

- **A consumer could never catch up.** The queues to a reader counted pushes, and a push may have one event. A member
  that committed after each poll took about six pushes for each commit, and fell 7 s behind. A poll now takes the backlog.
- **A busy member noticed a frozen leader late.** Its 400 ms of silence began only once its commit had waited out the
  election, and it paused for up to 996 ms. A quiet subscription now moves as soon as another leader is known.

After both fixes, the suite with `--rounds 12 --strict` recorded 130,339 calls through 12 kills and 12 freezes, with no
violation. The machine's load average was over 100, and Go ran with its race detector. The longest pauses were:

| library | calls on a busy client | one call at a time | a tail | a group's member |
|---|---|---|---|---|
| Rust | 707 ms | 427 ms | 453 ms | 822 ms |
| Go | 428 ms | 564 ms | 474 ms | 473 ms |

The Rust client's calls wait longer, because it spreads a backlog over up to 400 ms to spare a cluster of many clients.

## Go's encoding

The first version (`c5de1f7`) used the generated messages for everything. The second encodes gets and batches directly,
and decodes the usual responses and pushes directly, in about 400 lines that the vectors and a fuzz test check.

These are from the benchmark of `cargo xtask sdk --bench`, with three nodes on one 32-core machine and their data in memory. Each is the median
of five runs of 2 s, taken in turns. **Other work kept the machine's load average above 50**, so the rates are low and noisy,
and only the CPU times are steady. They should be measured again on a quiet machine.

| the client's cores | updates in flight | Rust | Go, generated | Go, direct |
|---|---|---|---|---|
| all | 32, the most with a p99 under 20 ms | 6,537/s, 131 µs | 5,766/s, 298 µs | 5,592/s, 233 µs |
| all | 128 | 9,367/s, 87 µs | 8,134/s, 185 µs | 10,207/s, 129 µs |
| all | 512 | 15,716/s, 70 µs | 18,744/s, 109 µs | 14,609/s, 73 µs |
| one | 128 | 7,263/s, 65 µs | 7,657/s, 88 µs | 7,744/s, 62 µs |
| one | 1,024 | 23,875/s, 24.5 µs | 19,420/s, 37.7 µs | 21,837/s, 25.3 µs |

The microseconds are the client's CPU time for one update, with its four consumers. The cluster set the rates, so Go reached
0.86 to 1.09 of Rust's with the direct encoding, and about as much without. But where the client is the limit, its CPU time
is its capacity: on one core the generated messages would give 0.65 of Rust's, and the direct encoding 0.97. So that one stays.
With all cores and little to do, Go takes up to 1.8 times Rust's CPU time.

This job is a closed loop on one client. It is not the [open loop of 2,500 clients](load-generator.md) that sets Kore's capacity.
