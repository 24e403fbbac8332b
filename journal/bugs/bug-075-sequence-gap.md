# Bug 75: an idempotent producer with a gap could never write again

**A gap in a Kafka producer's sequence numbers is skipped once it has stayed open for a few seconds.**

**How it showed.** After a producer had run out of retries once, or a recovery had lost its last records, every send got
`NOT_ENOUGH_REPLICAS` for ever.

**Cause.** Any gap was taken for a record batch that had overtaken another. A forgotten producer could resume, but only from
the very record batch that had first been deferred.

**Fix.** Every gap now takes the path of a forgotten producer. After the pause, the lowest record batch that comes twice is
appended, and a later one can take the place of one that was given up. The pause belongs to one value of the producer's row,
so it does not count for the next gap. A skipped record batch that comes after all is refused, by [the rule for
duplicates](bug-071-false-duplicates.md). The try after a gap has a request ID of its own, since a try under the usual one
may have aborted when the row went back.

**Test.** `a_producer_goes_on_after_record_batches_that_it_has_given_up`, in `cli/tests/cluster/kafka/producing.rs`, and the
tests of `resumption.rs`. The real clients of Java and librdkafka play it in the Kafka conformance suite, with three retries.

**Cost.** A client that retries a later record batch for over three seconds while it holds back an earlier one has the
earlier one refused.

**Review.** An independent review read the path after a gap for late copies, reused numbers and aborted request IDs, and found no fault. It added
`a_record_batch_that_aborted_when_its_row_was_lost_is_appended_once` and `retries_are_recognized_where_sequence_numbers_wrap_around`.
