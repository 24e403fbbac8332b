# After a restore, groups of the incremental protocol stopped working

**No consumer could join such a group, and none got an added partition.**

- **Found by** an independent test of backups.
- **How it showed.** A join was answered with "busy" for ever, in a healthy cluster.
- **Cause.** The group's row has the version of the last map that it saw, and a restore begins the versions again.
- **Fix.** A map counts as stale only if the row also has a stream or a partition that the map has never had. That mends clusters which were restored earlier.
- **Cost.** A group resolves its subscriptions once after it is loaded.
- **Test.** `a_group_follows_a_restored_map_whose_versions_began_again`.
