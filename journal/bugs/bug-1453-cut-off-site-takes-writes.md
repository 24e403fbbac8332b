# A site that is only cut off takes writes after the promotion

**Fixed. After `promote --site-is-lost`, a first site that kept running committed until its `follow` reached the store.**

- **Found by** a review of the documented limits.
- **How it showed.** The promoted standby lacked acknowledged batches.
- **Cause.** A majority renewed the [site lease](../lost-site.md) by itself, and could not tell being cut off from an outage of the store.
- **What was tried.** Take three runs. In each, nothing passes between the first site and the store from some instant on, and the sites talk only through the store.
  1. The store is down, and nobody promotes. Commits never wait for the store, so the first site goes on, however long that lasts.
  2. The first site is destroyed. `promote --site-is-lost` must end with no word from it, and the standby serves.
  3. The first site is cut off, and the operator promotes. It sees what it sees in run 1, so it commits. The store and the standby see what they see in run 2, so the standby serves.

  So a fix gives up run 1 or run 2. A lease that only the store renews, and that `promote` waits out, gives up run 1: every outage of the store or of `follow` would stop the payments. Waiting for the fence gives up run 2, and is the planned switch. A direct link between the sites, or word from the clients, is cut by the same fault.
- **Fix.** That last sentence was the mistake: the promotion itself cuts the link. [The standby renews the lease](../site-lease.md) in run 1, and stops before it is promoted in run 3.
- **Test.** `a_site_that_keeps_running_while_cut_off_takes_no_write_after_the_promotion`.
