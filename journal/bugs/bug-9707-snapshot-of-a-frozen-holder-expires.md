# A snapshot was called expired while its one holder was frozen

**A snapshot is expired only if each holder says that it lacks it, refuses connections, or has been silent for longer than a lease lasts.**

**Who found it.** An independent test of streams, scans and timers.

**How it showed.** Two nodes were restarted in turn, and the third was frozen. A page got the final `snapshot_expired`, and later the same cursor worked.

**Cause.** A follower's silence was taken for its lacking the snapshot. A leader that lost its place just after the page did not ask the followers at all.

**Fix.** Silence gives `unavailable`. Waiting for every holder's own word was rejected: with one node dead, no expired cursor would ever be told to start again.

**Cost.** After a machine falls silent, an expired cursor gets `unavailable` for about one and a half leases, and at least 90 s.

**Test.** `a_snapshot_is_not_called_expired_until_its_last_holder_is_known_to_be_gone`, in `crates/tools/cli/tests/cluster/snapshot_scans.rs`.
