# A site that is only cut off takes writes after the promotion

**Open. After `promote --site-is-lost`, a first site that kept running commits until its `follow` reaches the store.**

- **Found by** a review of the documented limits.
- **It shows** as acknowledged batches that the promoted standby lacks.
- **Cause.** A majority renews the [site lease](../lost-site.md) by itself, and cannot tell being cut off from an outage of the store.
- **No fix yet.** A lease that only the store renews would close it, but commits would then wait for the store, which the manual rules out.
- **Test.** `a_site_that_keeps_running_while_cut_off_takes_no_write_after_the_promotion` is expected to fail.
