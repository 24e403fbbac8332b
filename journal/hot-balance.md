# A hot balance with two events, or with a change stream

**Decision: escrow adds with events away from home share their lock, and commit only if every bound holds with or without the
adds that are still publishing. Adds to a table with a change stream share only at their batch's home, so a node moves the home
to such a counter when batches contend for it. A batch is answered
as soon as its events have offsets.**

## The problem

Sixty-four writers each put an order, made an escrow add to one balance, and appended an event. Real processes committed about
10,000 such batches a second. With a second event on another partition they committed 450, and with a change stream on the
balance's table, 600.

Both cases locked the balance exclusively, as the fixes of [the order of events](bugs/bug-063-events-of-adds.md) and
[the order of changes](bugs/bug-056-change-stream-order.md) had left them. One batch held the lock for two to four rounds of
replication, so 64 writers made about as many batches as one.

## Figures

These are batches a second in simulated time, from the workload of `sim/tests/sim/hot_balance.rs`: three nodes, 16 groups, about
1 ms for each message, and one seed. They count round trips and waits for locks, and no CPU. They leave out [moving the home](#moving-the-home).
The partition of the first event is the home.

| 64 writers, with events on the partitions of | before | sharing | and the earlier answer | share of the rate with one event and no change stream |
|---|--:|--:|--:|--:|
| the balance | 4,525 | 4,525 | 4,525 | |
| the order | 4,162 | 4,162 | 4,162 | |
| the balance, then the order | 82 | 2,317 | 3,026 | 67% |
| the order, then the balance | 65 | 2,304 | 2,912 | 70% |
| the order, then a third | 50 | 2,087 | 2,366 | 57% |
| with a change stream: the balance | 4,525 | 4,525 | 4,525 | 100% |
| with a change stream: the balance, then the order | 75 | 2,317 | 3,026 | 67% |
| with a change stream: the order | 102 | 103 | 103 | **2%** |

With 256 writers, the three rows of two events keep 67%, 70% and 55%. Sharing alone kept 50%, 59% and 46%.

Near a bound, adds do depend on each other, and retry. These have deltas of up to 50 either way:

| the balance must stay within | one event, with the balance | and a second: taking turns, now | one event, with the order | and a second, with the balance: taking turns, now |
|---|--:|--:|--:|--:|
| 0 to 2,000 | 4,427 | 76, 2,013 | 2,202 | 61, 1,397 |
| 0 to 300 | 4,104 | 72, 835 | 681 | 58, 371 |

## Two events

Kore promises a key's order in every stream partition, except for adds that do not depend on each other. A withdrawal depends
on a deposit only if it would pass its floor without it. The exclusive lock assumed that it always does.

An add is *publishing* from when it is applied until its lock is released, which is after all its events have offsets. Escrow
already computes the least and the greatest sum that the undecided adds can leave. That range now also allows for each publishing
add to be absent, and a publishing add keeps its bounds locked. When an event is published, the adds ahead of it in its partition are
those that have released their locks, and some of those that have not. Every such subset is in the range. So a replay of a
partition that has all of a counter's events passes no bound.

An abort publishes nothing, so it goes by the applied sum. An overdraft is refused at once, whatever is publishing.

The lock is a new mode, `PublishingAdd`. The log holds each sub-batch's locks, so old entries apply as they did.

Two things change for these batches, and both were already so for other adds that share a lock:

- Two that are concurrent and independent may have opposite orders in two stream partitions. One of those may be the change stream's.
- The oldest retries, where it used to wait, if a younger add puts its bound in doubt. The model reported this as a breach of
  `TheOldestNeverAborts`. It reports the same for two adds with no events at all, which is rule 8's conflict. So that one scenario is excused
  from that one property. It must still finish before any timeout.

### The earlier answer

We guessed that sharing would be enough. But a batch with an event away waited for four entries in turn (Prepare, Decide,
AssignOffsets and Complete) where the other waits for two, so closed-loop writers kept only about half.

The Complete adds nothing to the receipt. Each offset is in a participant's log, and its intent keeps it until the Complete is
logged. So home now answers when the last offsets arrive. Locks are released no sooner, and a retry or an inspection waits for the ID's lock.

A participant whose intent is gone acknowledges with no offsets. That was harmless while only a Complete could answer, but a deposed
leader would now make a receipt of it. So such a round waits for its Complete, as does a Kafka transaction that is still publishing at home.

It has a price. A caller that at once writes the same key again, on a participant, more often meets its own lock. One such writer
fell from 59 to 57 a second, and 64 of them from 65 to 62, or with the second event on a third partition, from 51 to 46.

## A change stream

Home applies an add at the instant that its batch commits, so its change stream has the sums in their serial order even if the adds
share the lock. On a participant they cannot share.

**Claim.** Suppose that two batches have the counter's vote at once, and that each can then commit and show at its own home
without hearing more. Then the change stream can publish a sum that no serial order has.

**Proof.** The counter is 0, on partition X. Batch A adds 100 and puts `a` at its home P. Batch B adds -100 and puts `b` at its home Q. Both have
X's vote. Delay every message between P, Q and X. One client gets `a` before A commits and again after, and another does so for `b`.

1. In one run, both gets of `a` return before the first get of `b` begins. So A had committed when B had not, and strict serializability puts A first.
   The stream has a key's changes in their order, so it must say 100, 0.
2. In another, both gets of `b` come first. The stream must say -100, 0.

Each node receives the same messages in the same order in both runs. Only real time differs, and by less than clocks can be trusted to tell.
So X publishes the same in both, whatever it later asks P and Q, and is wrong in one. ∎

So either the counter votes for one batch at a time, or no batch shows until the counter's partition has ordered it. The second
makes that partition the one that decides, which is what a home is. [The docs](../docs/api.md#a-hot-balance) give that pattern.

### Moving the home

The proof does not rule out that Kore chooses that home by itself. A node counts the batches in flight on it that add to such a counter. Once there are three, it gives
them the counter's partition as their home for a second, unless a key at their own home is as contended. A counter that has not been seen lately skips the counting, and the task that it needs.

Libraries follow no redirect to another home, so the node passes the batch on. Its usual forwarding would be wrong there: that dates each copy anew, and a client's late copy could then run
after its chosen ID was forgotten. So the node *relays* the one copy with the client's date, and leaves retries to the client.

Each node counts alone. So with many more nodes than writers, none may see three at once, and the adds still take turns. These were argued, and not built:

| option | |
|---|---|
| Apply shared adds in the order of their votes | The proof applies. The model's `a_change_stream_of_adds_whose_order_another_key_shows` has two batches that can commit in the other order. |
| Make such a counter's partition the default home | A batch does not say which of its counters is hot. This would move a busy key away from the home that a program had given it, and cost every cold counter a round. Every library computes the home too. |
| After a conflict on such a counter, hand the batch to that partition's leader | Every batch would first lose an attempt, whose exclusive lock can hold up all the others. |
| Move the home once a counter's rate is high | Writers that take turns have a low rate, and one writer with a high rate gains nothing. |

## On real processes

These are batches a second from the Go library to `kore dev`, on 16 cores of a shared machine. Old and new builds ran in turn, three times for one second each.
Every offset, the balance and each sum of the change stream were checked.

| 64 writers, with events on the partitions of | before | after | share of the rate with one event and no change stream |
|---|--:|--:|--:|
| the balance | 19,900, 19,600, 16,400 | 21,400, 21,900, 19,100 | |
| the order | 34,800, 33,100, 30,400 | 32,700, 34,500, 30,100 | |
| the balance, then the order | 499, 481, 433 | 21,600, 20,600, 18,900 | 63% or more |
| the order, then the balance | | 23,400, 23,000, 22,600 | 67% to 75% |
| with a change stream: the balance | | 29,800, 32,800, 28,200 | |
| with a change stream: the order | 926, 860, 851 | 17,900, 16,000, 17,700 | 46% to 59% |

The first row ran first on each new cluster, and is low. So the third row's share is of the fifth.

### Long queues

The simulator counts no CPU, and so hid a second cliff. Each add read its counter's whole lock queue, and looked up every holder's intent. With 2,000 writers, a debug build made
127,000 batches a second with one event, and 12,000 with two.

A queue of 16 entries or more now has a summary: how far all its adds can move the counter, and its narrowest bounds. An add that is safe across that range reads no entry. Any other is judged as
before, and debug builds check that the two agree. In one run of an optimised build, 2,000 writers made 133,000 with one event, and 57,000 with two. With 256 writers those were 55,000 and 40,000.
The two builds differ, so that is not the summary's gain by itself. A release still shifts the rest of the queue.

## Tests

The model now records change streams, and has seven more scenarios. Where adds are independent, each stream partition by itself must have the
order of some serial run with the same outcomes. The simulator replays two partitions and the change stream of a balance that is
always near a bound, while nodes lose power. Two scenarios are cut down for CI, by one fault and by one event away. Each passed once at its full size.
`cargo xtask mutants balance-` takes out each rule.

`cargo xtask sim --timers --balance` and the fault suite send bursts of payments from three homes, and send a copy or an inspection as soon as one is answered.
They check each receipt's offsets, each replay's bounds and the change stream. Neither broke the shared locks or the earlier answer. Nor did 560 seeds of the other modes, which have
deposed leaders, trusted disks, backups, a standby's switch, snapshots and Kafka's transactions. Moving a home is the server's work, so only real processes test it.
