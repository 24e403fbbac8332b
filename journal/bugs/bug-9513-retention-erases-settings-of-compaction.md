# Bug 9513: a native change of retention erased a topic's settings for compaction

**A retention without compaction says nothing of the settings for compaction.**

- **Found by** an independent test of Kafka's clients.
- **How it showed.** After `kore stream alter --retention` on an uncompacted topic, its `min.compaction.lag.ms` and `delete.retention.ms` were gone. A later `cleanup.policy=compact` would have removed records that they were to keep.
- **Cause.** A topic's settings were rewritten from its retention, with defaults for the compaction that it lacked.
- **Fix.** Only the policy and the two limits are rewritten.
- **Tests.** `a_native_change_of_retention_keeps_the_settings_for_a_later_compaction`.
