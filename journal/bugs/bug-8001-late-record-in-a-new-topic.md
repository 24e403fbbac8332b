# A late record batch was published again in a topic that was made again

**A transaction that has two streams of one name cannot commit if its record batches in one may be late.**

- **Found by** the simulator: `--transactions` seed 8040874, once in about 14,000 seeds. The rule that it broke dates from cluster version 7.
- **How it showed.** Old sarama committed a record, and left a copy of its Produce on a connection. In its next transaction the live record batch went to the old stream, which was then dropped and made again. The copy was staged in the new stream, and the commit published it.
- **Cause.** [The proof for old sarama](../late-kafka-requests.md#a-client-that-cannot-repeat-a-produce) needs a live record batch on each partition. A Produce adds a stream that has replaced its namesake, so the late copy added a partition that had none.
- **A second case,** found by reading: KafkaJS was held to no connection. Its late copy in the new stream came just before the live record batch in sequence, so both committed. It is now held to one connection where a partition may have forgotten it.
- **Cost.** These two clients may have to abort a sound transaction whose topic was made again. Reading the dropped stream's head would spare some of those, for one more rule.
- **Test.** `a_late_record_batch_is_not_published_again_in_a_topic_that_was_made_again`, for both clients and both cases.
