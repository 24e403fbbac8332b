# A transactional producer hung on a topic that had been made again

**A record batch after a gap is deferred only until its producer goes back to it.**

## How it showed

An independent test of Kafka's protocol found it. Produce got `NOT_ENOUGH_REPLICAS` until the transaction timed out. So did a producer that had skipped the numbers of a refused record batch.

## The cause

Kore waited for the missing sequence numbers, which were never to come.

## The fix

A producer goes back to its first unacknowledged record batch. A partition with no head then takes it, and any other refuses it. A damaged or oversized record batch now counts as a failure too, so the next cannot pass for the first.

## The cost

One backoff, also when a producer returns to a partition after an idle hour.

## The tests

`a_producer_goes_on_in_a_topic_that_was_made_again` and `a_gap_in_sequence_numbers_is_refused_once_the_producer_has_nothing_to_fill_it`, in `transactions/tests/races`.
