# Bug 9510: franz-go 1.18 and kafka-python 2 never committed again after an abort

**Offsets that may be late are sent back only in a way that their client survives.**

- **Found by** independent tests of Kafka's clients.
- **How it showed.** franz-go failed all 17 later transactions. kafka-python hung in `send_offsets_to_transaction`.
- **Cause.** After an abort, TxnOffsetCommit got `UNKNOWN_TOPIC_OR_PARTITION` once. franz-go 1.18 aborts on that, which renews the doubt. kafka-python 2's handler throws on any code.
- **Fix.** From version 2 the code is `COORDINATOR_LOAD_IN_PROGRESS`. In version 2 itself, the first offsets are [taken unproven](../late-kafka-requests.md#a-client-that-cannot-repeat-its-offsets).
- **Cost.** After an abort, AddOffsetsToTxn writes the ID's row. A client of version 2 that then sends different partitions in two requests must abort. kafka-python 2 still hangs at any other error for its offsets, as when its group's coordinator moves.
- **Tests.** `offsets_after_an_abort_are_sent_back_only_in_a_way_that_their_client_survives`, `a_client_that_cannot_repeat_its_offsets_goes_on_after_an_abort` and `…_commits_no_late_ones`, and both clients in the Kafka stage.
