# A record that was slow to read granted no site lease

**After a restart, the cluster took no writes though `follow` ran.**

- **Found by** a review of the site lease.
- **How it showed.** With thirty cancellations and 100 ms for each request, every lease had ended before it was granted.
- **Cause.** A lease counts from its ticket, and the whole record was read twice after that.
- **Fix.** The record is read first. After the tickets, three requests show that it has not grown. A store that needs five seconds for those still grants nothing, since an older answer may be from before the site went down. `kore standby forget` then lets the cluster go on.
- **Cost.** None beyond that of [bug 2503](bug-2503-follow-undoes-forget.md).
- **Test.** `a_site_gets_its_lease_though_the_record_takes_longer_to_read_than_that_lasts`.
