# A consumer under a quota of bytes could not commit

**A native consumer with a backlog lost its partitions again and again, and read the same events each time.**

- **Found by:** an independent test of the guards' fixes, on three secured nodes. Release 0.2.0 has it too.
- **How it showed:** With 500 kB a second, `kore group consume` read 92,300 events in a minute, and committed 5,600.
- **Cause:** Its tails took each byte of the quota as it came, so its heartbeats and commits got `busy`.
- **Fix:** A call to a group, or a batch that commits offsets, waits only for the bytes of other such calls, for Kafka's consumers too.
- **Cost:** None. Its bytes still count against the quota.
- **Test:** `a_user_whose_reads_have_used_up_its_quota_still_reaches_its_groups`.
