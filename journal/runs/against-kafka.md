# The open cases, played against Kafka

**Kafka 4.4.0 loses or doubles records, or answers wrongly, in each case that Kore cannot fix. It was safer in one part of one, which is now fixed.**

## The method

Kafka ran from its jars on Java 17, as a controller and one or two brokers on loopback, with one replica of everything. Kore ran as three nodes.
One script sent bare requests, with no new epoch for each transaction and no member in TxnOffsetCommit. kcat read the committed records. Each case ran once.
Orders count from 0. A dash marks a case that the script did not play on Kore, where the bug's own test shows the result.

| bug | requests | Kafka | Kore |
|--:|---|---|---|
| [1220](../bugs/bug-1220-unnamed-zombie-ahead.md) | A member times out. Its successor pays 0 and 1, and then it pays 0 to 2. | pays 0 and 1 twice | the same |
| [2310](../bugs/bug-2310-late-copies-that-look-live.md) | One late EndTxn comes on an old connection, during the next transaction. | commits that transaction | defers it |
| | Two come. | commits it | commits it |
| [2311](../bugs/bug-2311-commit-unknown-after-a-restore.md) | Transaction 1 commits, and the disks are copied and put back. Its EndTxn comes again. | success | – |
| | Transaction 2 sends a record before they are put back, and then its first EndTxn. | success, with the record lost | – |
| [2312](../bugs/bug-2312-late-heartbeat-releases.md) | A heartbeat from before a member got partition 3 comes after it is told to release that. | gives it to another | does not |
| [2313](../bugs/bug-2313-metadata-without-the-control-group.md) | A broker is paused while one topic grows, one is dropped and one is made. The controller is killed. | shows all three as they were, 1 and 31 seconds later | – |
| [3202](../bugs/bug-3202-restarted-node-describes-old-topics.md) | That broker restarts. | does not listen within 45 seconds | – |
| [2314](../bugs/bug-2314-retry-of-a-forgotten-record-batch.md) | A record batch is retried at once, and after 25 seconds. Producers expire after 20. | knows the first retry, and appends the second | – |
| [2352](../bugs/bug-2352-owner-taken-for-a-zombie.md) | A pool pays 1 and then 0. Or auto-commit passes both first. | pays each once | the same, with the same offset |
| [3200](../bugs/bug-3200-new-pool-taken-for-a-zombie.md) | A member times out. New producers pay 1 and then 0. | pays each once | refuses 0 |
| | The same, but the first pays 0 and 1, and the second is the zombie. | pays 0 twice | pays each once |
| | The pool pays 1, and crashes before it pays 0. | skips 0 | the same |

In 2311 and 3200, two histories have the same requests. Kafka is right in one, and silently loses or doubles a record in the other. Kore gives an error in both.

## Two leads

**KafkaJS 2.2.4 is stuck after a fenced commit.** It is so on both, with the same messages: the producer stays in its state `COMMITTING`, and sends nothing more. A new producer works.

**Kafka Streams 4.4.0 is fenced under a low quota.** It copied 3,000 records of 1 kB for two minutes, with its default timeout of 10 seconds. The manual now says to raise that.

| broker | quota | records committed | times fenced |
|---|---|--:|--:|
| Kafka | 50 kB/s, for producing | 1,048 | 5 |
| Kore | 50 kB/s, for producing and fetching together | 172 | 3 |
| Kore | the same, with a timeout of two minutes | 3,000 | 0 |
| Kore | 500 kB/s, or 20 requests a second | 3,000 | 0 |

Kore doubled no record.
