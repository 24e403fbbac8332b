# A node that woke from a long pause ran an abandoned request

**After a pause of over a minute, a node closes its clients' connections unread, with those that wait to be accepted and the detours through it.**

- **Found by** an independent test of the known issues.
- **It showed** when a node was frozen for ten minutes with a request unread. The retry had committed elsewhere, and its undated ID had been forgotten, so the payment ran twice.
- **Cause.** A request's timeout counts from when it is read.
- **Fix.** Each connection has the `Waking` in which it was accepted. Whichever thread runs first notices the gap on the clock, so there is no watchdog to be too late. An undated batch that was read before the pause is checked once more before it gets its deadline.
- **Not chosen.** Refusing undated IDs for a while after waking guesses how long the sockets take to drain, and stops the partitions that the node leads.
- **Test.** `requests_that_waited_through_a_long_pause_are_dropped`, over HTTP, gRPC and the framed protocol.
- **Cost.** Reading the clock at each read of a client's socket. Clients and waiting peers connect again after such a pause.
- **Left.** A machine whose clock stands still with it sees no gap. A call that the node had already put in a buffer to forward may still leave. Kafka's port is as it was, since sequence numbers guard its idempotent producers.
