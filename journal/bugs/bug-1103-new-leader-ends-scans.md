# Adding, pausing or restarting a node ended running scans

**A replica that had restarted, or had loaded a peer's state, became leader and called every earlier snapshot expired. Its node now gets those pages from a follower that holds the snapshot.**

- **Found by** an independent test of the core. The case of a restart was a documented limit.
- **It showed** as a 410 for the next page of a scan with a lease of 10 minutes, 25 s after a node was added.
- **Cause.** Snapshots are in memory only, and only a leader served pages.
- **Fix.** Any replica that holds a complete snapshot serves its pages, with no quorum, because they never change. A leader that lacks it asks its followers in turn.
- **Cost.** Such a page takes one more hop. A snapshot still ends once every replica of some partition has lost it, as after a whole rolling restart, and the scan is told so.
- **Test.** `a_snapshot_is_read_from_a_follower_once_its_leaders_have_restarted`, on real processes.
