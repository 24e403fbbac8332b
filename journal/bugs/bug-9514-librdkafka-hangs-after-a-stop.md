# Bug 9514: librdkafka's transactional producers hang after a stop of all brokers

**The defect is librdkafka's, and shows on Kafka too. The manual names the setting that avoids it: `metadata.recovery.strategy=none`.**

- **Found by** an independent test of upgrades.
- **How it showed.** After an upgrade, two to five of six producers stayed in `send_offsets_to_transaction`, past its timeout. Nothing was lost.
- **Cause.** With all brokers down, the client bootstraps again, and a broker that it has dropped never ends.
- **On Kafka.** Three brokers of Kafka 4.4 were killed and restarted under 18 producers of confluent-kafka 2.16.1. Nine still hung after 127 s, with a timeout of 60 s. With the setting, none did. Each was run once.
- **Why Kore cannot avoid it.** The trigger is that every connection is down at once, which any stop of all nodes causes.
- **Tests.** In the Kafka stage, a producer with the setting commits through a stop of all nodes.
