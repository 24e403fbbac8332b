# The upgrade's steps left a standby unable to follow

**A `standby run` of release 0.2.0 exited at the first restore point of the upgraded cluster, and at each restart.**

- **Found by** an independent test of the operator's tools.
- **How it showed.** It said that only a newer release can read that point.
- **Cause.** The steps upgraded the commands last.
- **Fix.** The steps upgrade the standby first. It goes on in its directories, with its flags.
- **Why the old program cannot go on.** It exits at any point above cluster version 6, and cannot decode the entries that log sizes. A point without those would give it another state than the first site's. Holding the cluster at version 6 would keep the rule by which that release [deletes live keys](bug-1001-late-compaction-lost-live-keys.md), and the old standby applies that rule to its own copy in any case.
- **Cost.** The standby copies everything again, as after any restart.
- **Test.** `an_earlier_releases_standby_follows_the_upgrade_and_is_promoted_whole`, and the one after it. Both start from the directories and the stores that earlier releases wrote. No code changed, so neither has failed for this bug.
