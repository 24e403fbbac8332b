# One reader's long polls stopped other users' writes

**Waiting fetches filled the pool that every request with a task needs.**

- **Found by:** an independent test of guards, on three secured nodes.
- **How it showed:** With 24,000 gRPC fetches waiting, all of another user's HTTP puts got 429.
- **Cause:** A fetch kept its permit for the whole wait, and counted for 768 bytes of the 10 kB that it takes. The pool had no shares.
- **Fix:** Waiting fetches have a pool of their own, and both pools are shared between users.
- **Cost:** A node has room for 4,096 waiting fetches, or one for each 320 KiB of its memory limit. Others get what there is, or `busy`.
- **Test:** `one_users_waiting_fetches_keep_out_no_write_and_no_other_fetch`.
