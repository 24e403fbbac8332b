# Machines that restored one time got two cluster IDs

**A base that ended between their commands changed the ID.**

- **Found by** an independent test of backups.
- **How it showed.** The restored cluster never served.
- **Cause.** The ID hashes the base's name, and `--at` took the newest complete base.
- **Fix.** `--at` prefers a base that was complete at the cut. The advice for the other machines names the base too, and a name may be given with `--at`.
- **Cost.** Such a restore replays more entries.
- **Test.** `machines_that_follow_the_advice_restore_one_cluster_though_a_base_ends_between_them`.
