# Bug 9504: franz-go often got no new epoch for each transaction

**The refusal of an ApiVersions that is too new offers only ApiVersions.**

- **Found by** an independent test of Kafka's clients.
- **How it showed.** 3 to 8 of 12 producers kept their epoch, so a doubled EndTxn committed their aborted records.
- **Cause.** franz-go 1.22 asks in version 5. Kore's refusal, in version 0, listed every request, so the client made do with that and never saw `transaction.version`.
- **Fix.** As in Kafka, the refusal lists one request, and the client asks again.
- **Cost.** One more round trip on such a client's first connection to a node.
- **Tests.** `a_client_from_the_future_is_told_which_versions_to_use`, and franz-go in the Kafka stage.
