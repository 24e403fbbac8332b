# The memory that clients can hold

**All ports share one budget for requests that are arriving and one for answers that wait, each a 32nd
of the memory limit. When one is full, the connection that has gone longest without progress is
closed.** The accounting is `crates/io/budget`, and [running.md](../docs/limits.md#clients-memory) has the sizes.

## The problem

An independent review sent about 460 half-finished 4 MB calls to one node. That took it near its memory
limit, and so the whole cluster refused writes. Pipelined 1 MiB gets through a follower did the same,
since a forwarded value is a copy and was taken for one shared with the table. So did Kafka joins, whose
rows are written even near the limit. The bounds that there were ignored `--memory-limit`.

## Options

These were argued, and only the last was built (`6619b71`).

| when the budget is full | why not |
|---|---|
| Refuse the newcomer, as before. | Whoever fills the budget shuts everybody else out until a timeout, and can then fill it again. |
| Reserve the announced length, and stop reading until there is room. | Four bytes then reserve 16 MiB, and an honest write queues behind every liar. |
| A quota for each address. | Many clients share an address behind a proxy, and one client can have many. |
| **Evict the stalest holder.** | Chosen. An honest request is the freshest while it arrives, so pushing it out takes a budget's worth of real bytes in that time. |

The price is that honest clients who together overfill a budget lose connections, where they might have
waited. They retry under the same request IDs. One connection [does not evict itself](bugs/bug-302-connection-evicts-itself.md).

A framed call that arrives whole, and an answer that the socket takes at once, touch no budget. That is
by construction: the main job has not been timed before and after.

gRPC's library reserves a message's announced length and keeps a half-sent one for ever, so messages are
gathered in front of it. An answer that HTTP/2 holds can be freed only by ending the connection, so
eviction makes the socket fail.

Bounds alone would still let a client tip a node that holds much data over 85%. So what the two budgets
hold is left out of that test. With what they have evicted and not yet freed, they are under 10% of any
limit above 768 MiB.

## Testing

The simulator has no sockets or byte streams: its clients hand whole jobs to workers. So it cannot
half-send a request. The accounts are a pure type with a property test instead, and
`cli/tests/cluster/memory.rs` and the fault suite's `stalled-requests` do the rest on real processes.

## Not done

- Whole requests that wait in a shard or at a home have fixed bounds, and so do HTTP bodies.
- Kafka's fetch sessions and consumer groups refuse newcomers when full, though large ones first. Only
  a secured node can [keep room for other users](bugs/bug-184-one-client-fills-the-pools.md).
- Each gRPC connection may also hold HTTP/2's window of 1 MiB while its client reads no answers.
