# Sarama 1.45 passed for KafkaJS, so its late requests were served

**A client is taken for KafkaJS only if it also has KafkaJS's client ID or its timeout.**

## How it showed

A reading of sarama's releases found it. In the load of [bug 1252](bug-1252-old-sarama-repeats-badly.md), 1.45.2 then ran 354 transactions with no failure, where its neighbours ran about 220. So [bugs 1200](bug-1200-late-end-txn.md) and [1201](bug-1201-aborted-records-commit.md) were still open for it. The loss itself was not run with sarama.

## The cause

That release gives a latest time, unlike 1.43, and does not name itself, unlike 1.46.

## The fix

In doubt a client is taken for old sarama, whose EndTxn is checked.

## The cost

KafkaJS with both a `clientId` and a `timeout` of its own is asked to repeat an EndTxn after its coordinator has moved, and fails.

## The tests

`old_sarama_repeats_no_produce_and_only_kafkajs_repeats_no_end_txn`, in `cli/tests/cluster/kafka`.
