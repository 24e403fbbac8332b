# Late requests in Kafka's transactions

**A request that could be a late copy is sent back once. Only a client that is still waiting repeats it, and only the repeat is served.**
A thread of Kafka Streams commits only while a row says that it is a member.

## The problem

Where a request named no transaction, stream or member, Kore took the current one. A client that keeps its epoch names no transaction, and
gives up on a request within a second when its coordinator moves. The first copy then ran in the next transaction:
[an EndTxn](bugs/bug-1200-late-end-txn.md), [a Produce](bugs/bug-1201-aborted-records-commit.md) or [an AddPartitionsToTxn](bugs/bug-1213-late-add-partitions.md).

| option | |
|---|---|
| Check that the connection is still open, after the row is read | A close can be lost, and KafkaJS times out without closing. |
| Serve only at the leader of the ID's row | Leadership can return, and the network can delay a request too. |
| End the epoch with each transaction | That is version 2 of the protocol. Older clients cannot be told the new epoch. |
| **Name a connection in the row, and have any other ask twice** | It needs no clock. It costs one backoff of the client for each change of connection, and for each connection after an abort. |

The rules are in [`late.rs`](../crates/core/transactions/src/late.rs).

## Which error makes a client repeat

We read how librdkafka, franz-go 1.22.5, sarama 1.43 to 1.62 and KafkaJS 2.2.4 handle these codes, and ran those and Java's client.
**We wrongly guessed** that `COORDINATOR_LOAD_IN_PROGRESS` would do for everything.

| request | code | because |
|---|---|---|
| InitProducerId | `COORDINATOR_LOAD_IN_PROGRESS` | Sarama up to 1.46 gives up on `CONCURRENT_TRANSACTIONS`. On this code it closes its connection, so a node also takes the repeat on a connection that was made after the deferral. |
| AddPartitionsToTxn, AddOffsetsToTxn, EndTxn | `CONCURRENT_TRANSACTIONS` | Every client that retries keeps its connection, and librdkafka adds partitions again after 20 ms. |
| TxnOffsetCommit | `UNKNOWN_TOPIC_OR_PARTITION` | KafkaJS has two names for code 14, and retries on the one that it never uses. Sarama gives up on `CONCURRENT_TRANSACTIONS` here. |
| Produce | `NOT_ENOUGH_REPLICAS` | It means that nothing was written. |

KafkaJS never repeats an EndTxn, and cannot go on after one has failed. So none of its EndTxns is ever late. When it repeats a Produce it places keyless records anew, and leaves out
the brokers that have answered, so a deferral would make it lose and double records. It is exempt from both. It takes back the sequence numbers of a failed send, so a late
record batch of its meets the live one under the same numbers, and the transaction is then kept from committing. KafkaJS does not name itself. It is known by that, by version 7 of Produce,
by a leader epoch of 0 with a latest time in the record batch, and by its default client ID or timeout. **We wrongly guessed** that no other client had the first four: [sarama 1.45 does](bugs/bug-2300-sarama-taken-for-kafkajs.md).

That guess was wrong once more, for kafka-python, so [it is now a setting](bugs/bug-9503-client-taken-for-kafkajs.md).

## A client that cannot repeat its offsets

franz-go 1.18 [repeats TxnOffsetCommit only on a coordinator's codes](bugs/bug-9510-offsets-sent-back-after-an-abort.md), and kafka-python 2 hangs at any code.

| option | |
|---|---|
| Close the connection instead of answering | The client's record batches change connection too, and after an abort old sarama's rule refuses those. Argued, and not built. |
| Defer only if the aborted transaction had offsets | A pipeline's always has. |
| Trust the connection that had the last offsets | A client that gives up without closing leaves its late request just there. |
| **Take the first offsets after AddOffsetsToTxn unproven** | The client commits only once its own are acknowledged, so the last request is live. If that leaves any earlier offset in place, the transaction can only abort. |

The request's version picks between this rule and the deferral. Both are sound for any client, so a wrong guess costs an abort at most.
Likewise an unnamed client with old sarama's requests is held to the rule below instead of a deferral. A deferral cannot be the default there, since KafkaJS would lose records by it.

## A client that cannot repeat a Produce

Sarama before 1.48 [reorders what it repeats](bugs/bug-1252-old-sarama-repeats-badly.md). But it has three habits that give another proof.

- It adds a partition only to send records there, and commits only once they are acknowledged. So a transaction that commits has a live record batch on each of its partitions.
- It closes a connection on which it gives up. So a connection that carries a live record batch carries no late one.
- It never reuses a sequence number. So one commit on a partition passes the numbers of all late record batches.

So after an abort, a partition's head names the connection of the transaction's first record batch, and refuses new records from any other. If the first was late, the live one is refused, and the client aborts.
An exact retry moves the head to its own connection, since both copies belong to one transaction.

## Kafka Streams

A transaction with no offsets has no fencing token, and Streams relies on Kafka's stall to protect it.

| option | |
|---|---|
| Abort once the changelog has grown | The zombie can commit between its successor's restore and its first write. |
| Fence at ListOffsets | The assignor asks for healthy tasks too. |
| Ask the group's coordinator at each EndTxn, and commit on a token for the group | It needs a forwarded call for each commit. |
| **The coordinator keeps a row for each thread of the generation** | The commit has one more condition, and no more calls. |

The transactional ID has the group, the process ID and the thread's number. The member's subscription has the process ID, and its client ID the number. A group with any other member
is not fenced in this way, nor is one that has not rebalanced since cluster version 7.

## What cannot be fixed

These are argued, and Kafka is no safer in any.

- [Two late copies on one connection](bugs/bug-2310-late-copies-that-look-live.md).
- [A zombie that names no member, and is ahead](bugs/bug-1220-unnamed-zombie-ahead.md).
- [A retried commit after a restore](bugs/bug-2311-commit-unknown-after-a-restore.md), by a client that keeps its epoch.
- [An idempotent producer that Kore has forgotten](bugs/bug-2314-retry-of-a-forgotten-record-batch.md).
- **A commit after a send that timed out.** The send may have been staged, and EndTxn does not say what was sent. Kafka commits it too.

## Suspicions that are no bugs of Kore

| suspicion | |
|---|---|
| Kore goes on without an idempotent producer's missing record batch. | It does so only once the producer has gone back to the later one, and so has given up the earlier. That is never acknowledged: `a_record_batch_that_was_skipped_is_not_taken_for_a_later_one_with_the_same_records`. |
| KafkaJS doubles records, or commits without some, after a send to several partitions has partly failed. | It resends under new numbers, or leaves out a broker that has answered. No broker gets the missing records, or can tell the doubles from new ones. |
| franz-go gives up on EndTxn when it dials a dead node twice. | That is its own limit on dials, and it reports an error. The same EndTxn may be sent again. |
| Kore fails 17 tests of the clients' own suites. | [Each](../crates/testing/kafka-clients/README.md) needs a feature that the manual says Kore lacks. |
| DeleteTopics for 149 topics outlasts librdkafka's timeout. | The client is told of a timeout, and each drop is bound to its topic's ID. |

## The simulator

Its producers abandon any request or repeat, on a connection whose close is lost. The copy runs after a delay, or just before one of the producer's later requests.
They reuse or skip sequence numbers, keep or end their epochs, act as old sarama, share a pool, and idle until their heads expire. Streams are made again and grow, groups are deleted, and nodes fill up.

Each of these rules was taken out in turn, and `cargo xtask sim --transactions` found that:

| without | first seed that failed |
|---|--:|
| the repeat of EndTxn | 8 |
| the repeat of Produce after an abort | 17 |
| the doubt about an expired head | 0 |
| old sarama's one connection | 4 |

**We wrongly guessed** that a late copy might run before any later request. It must be aimed at one for the same partition: until it was, the second and third went unnoticed for over a hundred seeds.
