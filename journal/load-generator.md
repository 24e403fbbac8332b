# A load generator that can be believed

**Decision.** The load is open-loop, paced by `timerfd`, and every answer is verified in bounded memory.

## The problem

The benchmark's number is a rate at a 99th percentile, so the generator can spoil it in two
directions. It flatters Kore if it slows down when Kore does, or checks only some answers. It
slanders Kore if it starts updates late, or takes the cores that the nodes need. And as keys expire
after 30 s, nothing can be left to be checked at the end.

All figures here come from a 32-core machine that was busy with other work (load average 60 to
150). They compare alternatives, and say nothing of Kore's speed.

## Pacing

One node, 1,000 updates a second, three alternating runs of 4 s each, at `6d238ad`:

| timer | median lateness | generator's CPU per update |
|---|--:|--:|
| Tokio's | 0.85, 0.85, 0.87 ms | 119, 140, 153 µs |
| **a `timerfd` among the thread's sockets** | 0.07, 0.07, 0.07 ms | 133, 145, 134 µs |

Lateness counts as latency, and the aim for the median is 1 ms, so Tokio's timer alone would have
used most of it. Spinning, and a pacing thread that wakes the others, were not built: one costs a
core for each thread, and the other a second wake-up for each update. The price is one `unsafe`
call, and that the benchmark needs Linux.

## Verifying in bounded memory

Argued, not measured. Recording a history and checking it afterwards, as the fault suite does,
would hold 22 million updates for one run at 250,000 a second. Two observations avoid that:

- An order has one writer at a time. So its expected status can travel with it from client to
  client, and a get is checked by one comparison, with no table of orders.
- An acknowledgement names an offset. So "exactly one event" needs no set of all events seen: it
  is enough that each offset is named exactly once, and holds the right bytes. A duplicate is an
  offset that nobody names. An offset is forgotten once the writer and all consumers agree on it.

In a profile of the generator, falling behind at 15,000 a second, this crate's own code had 3% of
the samples, and hashing and histograms 0.4%. The kernel had 26%, and most of the rest was the
client library with Tokio, HTTP/2 and Protobuf beneath it. So the way to a cheaper generator is a
cheaper transport.

## Wrong guesses

**That a thread could drive 8,000 updates a second.** A client that sends alone costs 100 to
330 µs an update on this machine, where we had guessed 35. At `850c25d`, 10,000 a second on two
threads fell behind within seconds. There is now a thread for every 3,000, up to half the cores.

**That checking could not hurt.** In that run, every update that timed out was then resent every
300 ms to learn its outcome, with no bound but the 131,072 updates in flight. Hardly anything
committed for a minute, until we stopped it. Retries made for verification now take turns, 1,024
at a time. A generator that is short of CPU still cannot keep up, and its lateness says so.

**That all orders could start in their first state.** Caught on paper: they would have stayed in
step, giving whole seconds in which every update creates an order.

## Bugs that only real runs showed

Probes at 1,000 a second were reported as swamped. Each thread waited for its last updates by
asking for all of its semaphore's permits, and the permits that it held meanwhile were counted as
updates in flight.

A run reported 10,860 updates a second of 10,000 offered, as its warm-up had left a backlog. A
commit now counts only if it was both due and acknowledged during the measurement.

What the generator costs now, and why its threads nap, is in [client-cost.md](client-cost.md).
