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
and by a leader epoch of 0 with a latest time in the record batch. Another client with all those traits would be as exposed to a late EndTxn as it is on Kafka.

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

- **Two late copies on one connection.** If a client or a proxy sends a request twice without awaiting the answer, the second is byte for byte a repeat. One late copy is enough to fool Kafka.
- **A commit after a send that failed.** The send may have been staged, and EndTxn does not say what was sent. Kafka commits it too.
- **A retried EndTxn after a restore, `recover` or `trust-disk`** is fenced, though its first try may have committed. The row that would say so may be among what was lost, and so may the commit itself. Kafka promises nothing after an unclean election.
- **A late heartbeat of KIP-848** can pass for a release, since it does not say which assignment it answers. See [kip-848](kip-848.md#what-fences-a-commit).
- **An idempotent producer that Kore has forgotten,** after a day, or whose row is from before cluster version 3, has nothing to be compared with. Kafka forgets after a day too.
