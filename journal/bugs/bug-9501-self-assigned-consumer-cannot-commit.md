# Bug 9501: a consumer of KIP-848 that assigned itself partitions could commit nothing

**In a group that nobody has joined, a negative generation names no member, whatever the member ID is.**

- **Found by** an independent test of Kafka's clients.
- **How it showed.** librdkafka with `group.protocol=consumer` and `assign()` got `UNKNOWN_MEMBER_ID` for each commit. After a restart it began at the end, and skipped events.
- **Cause.** Such a consumer sends a member ID with an epoch of -1, and Kore took any member ID for a member.
- **Fix.** The coordinator takes such a commit as Kafka does. In a transaction it falls under the rule for unnamed offsets.
- **A wrong guess.** At first any negative generation named no member. But a member that has lost its partitions has one too, and `accept` would have let it commit.
- **Tests.** `a_member_id_with_a_negative_generation_commits_only_if_none_has_joined`, `a_member_id_with_a_negative_generation_is_unnamed_only_in_an_empty_group`, and librdkafka in the Kafka stage.
