# Many Kafka transactions stopped all writes

**Open transactions together took a node near its memory limit, where native batches are refused.**

- **Found by:** a review of the limits.
- **How it showed:** Native writes were refused until the transactions ended, which may take an hour.
- **Cause:** Each transaction had a bound, but their sum had none.
- **Fix:** A node whose staged records take over 8% of its limit reports that its room is scarce from 72%, and exhausted from 78%. Scarce room goes to small transactions and the oldest. The others get the error that they got at 85%, which clients retry.
- **Cost:** Transactions have less memory than before. A pressure report has one more field. A burst that fills 7% of the limit between two readings can still bring a node near it.
- **Test:** `open_transactions_stop_growing_before_a_replica_refuses_native_batches`.

An earlier design held staged records to a third of the limit, and told all but the oldest transaction to abort. It was dropped: 11 of 16 librdkafka producers then hung until they were fenced,
and a job that stages more than a third between two commits would have stopped. So transactions that exhaust the room together still wait for each other until one times out.
