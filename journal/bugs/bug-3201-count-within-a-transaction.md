# A limit in bytes deleted live keys, because it counted half of a transaction

**No count of a compacted stream's live keys ends within a Kafka transaction.**

- **Found by:** a test of a lead, on three nodes with librdkafka and no fault.
- **How it showed:** A compacted topic had a limit of 1 MiB and one live key. Each transaction added 20,000 keys and then deleted them. After 40 transactions, the live key was gone. Such loads lost a key in 4 of 7 runs, and in none of 9 with the fix.
- **Cause:** A large transaction is published in steps. Readers wait for the last, but retention did not. A count that began between two steps took the added keys for live ones.
- **Fix:** The node tells the store while a log is being published to. Retention then begins no count there, and looks again at its next pass.
- **Cost:** A limit can apply a pass later.
- **Test:** `keys_that_a_transaction_adds_and_deletes_push_out_no_live_key_while_it_is_published`, in `storage/tests`.
