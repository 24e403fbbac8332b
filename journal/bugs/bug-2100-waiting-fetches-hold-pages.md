# Waiting Kafka fetches passed the memory limit

**Fetches that waited for `fetch.min.bytes` held pages that nothing counted.**

- **Found by:** an independent test of the limits, on three secured nodes.
- **How it showed:** 1,500 consumers each had 700 kB to read, and waited for 1 MB. The node grew to 1,130 MiB under a limit of 512, and refused all writes.
- **Cause:** A response was counted only once it was being sent.
- **Fix:** A fetch claims its pages from a pool before it reads another partition or waits. Without room it answers at once. Each user has a share.
- **Cost:** When the pool is short, a fetch gets less than `fetch.min.bytes`. A fetch takes a lock for each 16 KiB that it holds.
- **Test:** `fetches_that_wait_for_more_bytes_answer_early_once_they_hold_too_many`.
