# Bug 9503: kafka-python was taken for KafkaJS, so one late EndTxn committed an aborted transaction

**Only a client whose ID is in `--kafka-js-clients` is exempt from the check of its EndTxns.**

- **Found by** an independent test of Python's Kafka clients.
- **How it showed.** A proxy delayed one EndTxn of kafka-python 2.2 while its coordinator moved. The copy committed the next transaction, which the client wanted to abort.
- **Cause.** Kore guessed KafkaJS from a Produce's version, leader epoch and timeout. [Sarama had passed for it](bug-2300-sarama-taken-for-kafkajs.md) before.
- **Fix.** The guess and its flag in the ID's row are gone, so a guess of an earlier release exempts nobody. Each request goes by its client ID, and by its client not having named other software. The list's default is `kafkajs`, which is what that client calls itself.
- **Cost.** KafkaJS with an ID of its own needs the setting. Without it, an EndTxn or AddOffsetsToTxn on a new connection fails, and nothing is lost.
- **Tests.** `old_sarama_repeats_no_produce_and_only_kafkajs_repeats_no_end_txn`.
