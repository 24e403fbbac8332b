# Bug 9505: a member's old position was committed to a topic that had been made again

**While a member of KIP-848 holds a partition of a dropped stream, it may commit only what it holds.**

- **Found by** an independent test of Kafka's clients.
- **How it showed.** A Java member closed just after its topic was made again. The group's next member began at record 20 of the new topic.
- **Cause.** A commit names its topics, and Kore let a member commit any partition that the group did not assign yet.
- **Fix.** Those partitions are refused with `STALE_MEMBER_EPOCH`, and the member's others commit. The rule covers patterns and transactions too. A classic group still skips, as in Kafka: it need not rebalance when its topic is made again, so a refusal there could last for ever.
- **Tests.** `a_position_in_a_dropped_stream_is_not_committed_to_a_new_one_of_its_name`, and Java's client in the Kafka stage.
