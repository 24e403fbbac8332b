# A writer to the backup store can fence a secured cluster

**Open. Whoever can write to the backup store can fence a cluster whose `follow` has `admin:backup`, with no token, or change a backup unseen.**

- **Found by:** a review of the limits that the manual admitted.
- **How it showed:** `kore standby promote` fenced a secured cluster without logging in to it.
- **Cause:** The store is the only channel between the sites, and nothing in it is signed.
- **Why it is open:** It needs a key that both sites have and the store lacks, with a way to give and replace it. Requiring one would break every standby that is set up today. No fix was tried.
- **Test:** `a_writer_to_the_store_who_has_no_token_cannot_fence_a_secured_cluster`, which is expected to fail.
