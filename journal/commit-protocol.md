# Committing a batch across partitions

**Decision.** A batch commits by two-phase commit. The coordinator is one participant, the home, which votes
last and so holds no lock across a round trip.

## The problem

An order update claims an idempotency key, swaps a status and appends an event. The three hash to
three partitions, and must commit together. Two facts about the customer rule out the usual
answers:

- One merchant takes 30% of 250,000 updates a second. Anything that holds a lock on that
  merchant across a network round trip of 2 ms caps it at 500 a second.
- Consumers must not stall behind somebody else's undecided batch. In Kafka they do: an open
  transaction pins the point up to which committed readers may read, until it times out.

## Options

The last was built, and later parallel commit. The others are argued, not measured.

| option | flushes before the reply | entries on the hot log | locks the hot key | why not |
|---|--:|--:|---|---|
| Kafka's: write events, then markers | 3 or more | 2 | no | readers wait behind open batches, and offsets have holes |
| two-phase commit from a separate coordinator log | 2 | 2 | yes | the hot key is a participant like any other |
| parallel commit (CockroachDB) | 1 | 2 | yes | the same, and recovery must poll every participant |
| one global order (Calvin) | 2 | 1 | no | one sequencer's outage or backlog is everybody's |
| **commit at home** | 2 | 1 | no | |

In commit at home, the partition of the batch's first event goes last. The others lock and vote;
then one command in home's log checks home's own share, applies it, gives its events offsets and
is the transaction record. Parallel commit saves a flush, and was built and measured as the
rival: [parallel-commit.md](parallel-commit.md) says why it was not kept.

## Choices inside it

**Waiters are in the replicated state.** A Prepare that meets a younger batch's lock joins that
lock's queue in the log, and votes when a later Resolve makes way. Keeping waiters in the leader's
memory would cost a second entry for each, and they would have to be rebuilt after an election.

**Home's command never waits.** If it is older than what is in its way, it leaves a reservation
in the queue, and is proposed again once that is granted. Letting it run when woken would save a
round, but then a Decide could commit in a later term than its own, and "no record, and the term
is over" would no longer prove an abort.

**Positions count commands, not entries.** Many commands share an entry, so an entry's index
cannot tell a Prepare from its repeat. One counter for each partition gives both positions and
versions, which is also why a key's versions survive its deletion for free.

**Locks are on 64-bit hashes.** A collision makes two batches take turns and does no other harm,
and the lock table then copies no keys.

**The reply for events away from home waits for one more entry** than it strictly must: the
offsets are known when the last participant acknowledges, but we answer after home has logged
them. One code path then makes every receipt. The main job has no such events.

**An intent asks home only when it is old,** after 100 to 200 ms, and not as soon as it has a
waiter. Under contention nearly every intent has a waiter, and nearly every one is resolved
unasked a millisecond later.

**An attempt that hears nothing from one partition lets go of the others** after 500 ms, and next
time asks the silent one alone. Without this, one partition with no majority would keep keys
locked all over the cluster until each batch's deadline.

**Unbounded adds share a lock, yet can overflow.** We could not have both "cannot fail" and "a
typed error on overflow" without a check at Prepare. It adds up the pending deltas of the same
sign. If those could overflow, the batch is retried as for a conflict; alone, it is judged exactly.

## What is still weak

Wait-die makes the newest batch give up and retry, so many clients racing on one key spend log
entries on attempts that die. A batch that holds no lock anywhere could safely queue instead.
