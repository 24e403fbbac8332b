# The recipe for a migration lost a topic's inherited retention

**Fixed in the recipe. It first sets on each topic what that inherits from its brokers, and ends with a comparison.**

**Who found it.** An independent test of the manual's recipe, with Kafka and MirrorMaker 4.4.0.

**How it showed.** A topic that Kafka kept for ever, by its broker's `log.retention.ms=-1`, had 7 days in Kore. The manual had said that MirrorMaker copies the settings.

**Cause.** MirrorMaker copies only a topic's own settings, even with `use.defaults.from=source`. Kore gets a plain request for a topic with no retention, so it cannot tell.

**Fix.** [The recipe](../../docs/kafka.md#migrating-from-kafka) has two more steps. The server is unchanged.

**Test.** None in CI, which has no Kafka cluster. In the independent test, a topic with its own `retention.ms=-1` was kept for ever. The other two settings were not tried.
