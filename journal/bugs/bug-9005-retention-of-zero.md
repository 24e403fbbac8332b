# A retention with no age, or a negative one, deleted every event

**No 0 in a native request deletes anything.**

- **Found by:** an independent test of inputs.
- **How it showed:** `AlterStream` with only a size emptied a stream within seconds. So did `Retention: -1` in Go, which is Kafka's "for ever".
- **Cause:** An absent `age_ms` arrives as 0, and Go sent 0 for a negative duration. The node took that as an age.
- **Fix:** The node refuses an age or a size of 0, so every library and the command do. An absent age of tombstones is a day. Kafka's `retention.ms=0` plainly asks to keep nothing, and becomes 1 ms. Old logs apply as they did.
- **Cost:** A program that gave 0 to keep nothing must give 1 ms.
- **Test:** `a_retention_with_no_age_or_a_size_of_0_is_refused`.
