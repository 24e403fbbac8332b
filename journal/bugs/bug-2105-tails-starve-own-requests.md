# A user's tails starved its own gets and writes

**Under a quota of bytes, a processor whose handler read a table never committed.**

- **Found by:** an independent test of the clients, on a secured cluster.
- **How it showed:** With 500 kB a second, a backlog and ten gets in each call, no event was committed in 80 s.
- **Cause:** Tails took each byte of the quota as it came, and every request but a call to a group waited for that debt. So did Kafka's Produce and its transactions' requests.
- **Fix:** Only fetches and tails wait for reads to be paid for. Other requests have a bucket of their own, and half the rate while the user is in debt. Their bytes still delay the reads.
- **Cost:** A user who is in debt pays it off more slowly.
- **Test:** `a_user_whose_reads_have_used_up_its_quota_still_gets_and_writes` and `a_tail_and_a_writer_share_their_users_rate`.
