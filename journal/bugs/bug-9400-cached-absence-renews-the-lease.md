# A mount that caches look-ups let both sites commit

**In a directory, an object is absent only if a fresh listing lacks it.**

- **Found by** an independent test of the second site, on real processes.
- **How it showed.** `follow` saw the store through a mount that remembered absent names for 45 s. With a lease of 10 s, it renewed all through a promotion.
- **Cause.** A grant took a failed look-up of the next step for proof that there was no request. So did the standby's machines, and `promote` for their seats.
- **Fix.** [`Volume`](../absent-objects.md) checks each failed look-up against the directory's listing.
- **Test.** Every mount in `a_site_outlasts_its_store_and_serves_nothing_once_its_standby_is_promoted` now caches absent names.
- **Cost.** A listing of each directory on the way, for each look-up that fails. It was run on a FUSE mount. That NFS lists afresh is from its rule of close-to-open, and was not run.
