# Bug 77: KafkaJS stopped at a compacted record batch with no records

**A Kafka fetch reads on past pages whose records compaction has all removed.**

**How it showed.** A segment ended with a purged tombstone. KafkaJS got the records before it and none after, with no error.

**Cause.** A read stays within one file, so a response could have only a record batch with no records. KafkaJS does not
advance past that.

**Fix.** A fetch skips such pages while more follow. It still sends the last, so that other clients reach the end.

**Test.** `a_fetch_reads_on_past_a_segment_whose_last_records_are_gone`, in `cli/tests/cluster/kafka/admin.rs`.

**Cost.** None.

KafkaJS itself now reads past such a record batch in the Kafka conformance suite (`mishaps.rs`).
