# KafkaJS could not end a transaction with no staged record, and never began another

**The ID's row notes that its client is KafkaJS, and none of that epoch's EndTxns is sent back.**

## How it showed

An independent test of the fix of [bug 1200](bug-1200-late-end-txn.md) found it, before any release had it. The nodes were restarted in turn while a transaction had only offsets, or only a send that had failed. Its commit or abort got `CONCURRENT_TRANSACTIONS`, and every later call failed.

## The cause

EndTxn knew KafkaJS only by the open transaction's staged records.

## The fix

Its first Produce writes the note, even if the records are refused. A producer that has never sent a record still cannot be told from other clients.

## The cost

One write for each KafkaJS producer.

## The tests

`kafkajs_ends_a_transaction_with_no_staged_record_on_any_connection`, in `transactions/tests/races`.
