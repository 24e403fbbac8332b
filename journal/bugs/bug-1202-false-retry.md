# A transaction acknowledged new records as a retry, and committed without them

**A retry must have the sequence numbers and the digest of one of the transaction's last five record batches.**

## How it showed

An independent test of Kafka's protocol found it. KafkaJS took back its sequence numbers after a send had partly failed. Its next sends and its commit succeeded, and their records were gone.

## The cause

Only the last record batch's digest was compared. Anything further behind passed.

## The fix

The head lists the last five. If KafkaJS sends other records under their numbers, the transaction cannot commit.

## The cost

About 80 bytes in each head row.

## The tests

`only_one_of_a_transactions_last_five_record_batches_passes_for_a_retry` and `kafkajs_is_never_deferred_and_commits_no_records_whose_numbers_it_took_back`, in `transactions/tests/races`.
