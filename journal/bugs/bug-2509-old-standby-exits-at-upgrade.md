# The upgrade's steps left a standby unable to follow

**A `standby run` of release 0.2.0 exited at the first restore point of the upgraded cluster, and at each restart.**

- **Found by** an independent test of the operator's tools.
- **How it showed.** It said that only a newer release can read that point.
- **Cause.** The steps upgraded the commands last. The old program is right to stop: it cannot apply the new release's entries, and a point that hid their version would give it another state than the first site's.
- **Fix.** The steps upgrade the standby first. No code changed.
- **Cost.** The standby copies everything again, as after any restart.
- **Test.** None in the repository, since it needs the old program. On real processes, a 0.2.0 standby was replaced in its directories, once before the nodes' upgrade and once after it had exited. Both times a planned switch then kept all 100 events.
