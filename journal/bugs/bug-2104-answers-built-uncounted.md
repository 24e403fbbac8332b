# Kafka's descriptions passed the memory limit

**Answers about settings, groups and offsets were built whole before anything counted them.**

- **Found by:** an independent test of the limits, on three secured nodes.
- **How it showed:** One ConsumerGroupDescribe took a node to 2,000 MiB, and 20 DescribeConfigs to 770. CreateTopics, OffsetFetch, DescribeGroups and DescribeTransactions were built in the same way.
- **Cause:** An answer was counted only once it was encoded, and a description copied a shared subscription for each member.
- **Fix:** Settings are sent a part at a time. Groups and transactions are encoded one by one, and claim memory as they grow. Members share a subscription in a description, and descriptions take turns.
- **Cost:** ConsumerGroupDescribe gets `MESSAGE_TOO_LARGE` if the subscriptions, repeated for each member, exceed the budget for answers. Such an answer closed its connection before.
- **Test:** `a_description_does_not_copy_a_subscription_for_each_member`, `concurrent_descriptions_of_settings_take_little_memory`, `the_settings_of_many_topics_are_never_whole_in_memory` and `a_fetch_of_many_groups_offsets_stops_at_the_budget`.
