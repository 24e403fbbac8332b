# KafkaJS failed a transaction that began with offsets on a new connection

**KafkaJS's AddOffsetsToTxn is not sent back.**

## How it showed

An independent test of the fix of [bug 1213](bug-1213-late-add-partitions.md) found it, before any release had it. After the coordinator had moved, a `sendOffsets` that began a transaction failed once.

## The cause

KafkaJS does not repeat that request.

## The fix

It is served, and its connection gains no trust by that.

## The cost

A late copy can open an empty transaction, which fences the producer if that idles until it times out. Nothing is lost, and Kafka does the same.

## The tests

`kafkajs_begins_a_transaction_with_offsets_on_any_connection`, in `transactions/tests/races`.
