# Some late copies of a request cannot be told from live ones

**It is open. The bytes are those of a live client, and one late copy is enough to fool Kafka.**

## How it showed

It is what the fix of [bug 1200](bug-1200-late-end-txn.md) leaves, for a client that keeps its epoch. An EndTxn is sent twice on one connection with no wait for the answer, and both copies are delayed into the next transaction. They end that one.
One copy used to be enough from a client that passed for KafkaJS. [That exemption is now a setting](bug-9503-client-taken-for-kafkajs.md).

## The cause

The request names no transaction, and a repeat has nothing in it from the answer that asked for it.

## The tests

`two_late_copies_on_one_connection_end_no_later_transaction`, in `transactions/tests/races`, is expected to fail.

## Kafka

[Kafka 4.4.0](../runs/against-kafka.md) commits the next transaction on the first late copy. Kore defers that one.

## Why no fix is possible

To ask for a third copy only moves the bound. To require a pause between the copies rests on timing, which the same network controls. Only an epoch for each transaction ends it, and these clients cannot be told one.
