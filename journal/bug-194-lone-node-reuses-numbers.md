# A lone node on an old disk gave out table numbers again

**A control group whose voters are all known to be old copies skips the table numbers that it may have lost.**

**How it showed.** Seed 27020060 of the simulator, with `--recovery`. A cluster had shrunk to one node, which lost the end of its
log, and knew that. It made a second map of version 23, and used a lost table's number again.

**Cause.** A group that has been restored whole from snapshots goes on with no operator, and so with no new epoch. That is so with
any number of voters.

**Fix.** The first leader proposes `SkipNumbers`, from cluster version 3.

**A wrong guess.** At first such a group began an epoch, so that no version was used again either. But an old disk cannot know
whether its group has since gone on with other voters, and those give up their history for a later epoch. Old copies of a
partition's leaving replicas then undid its acknowledged writes. A map whose version had jumped would outrank the true one likewise.
So without an operator's word, versions cannot be skipped. The simulator allows a map's version to be used again when it rolls back
the only node of a cluster. A client that holds a lost map must be restarted.

**Test.** `a_cluster_that_knows_all_its_disks_to_be_old_gives_out_no_number_again`, in `sim/tests/lost_log.rs`, with one node and
with three, fails without the fix. `old_copies_of_all_the_leaving_replicas_undo_no_write` guards against the wrong guess.
`two_maps_of_one_version_do_not_stay_different` now reboots its machines, so that nothing shows them that their disks are old.

**Cost.** Table numbers jump after such a restore.

**Review.** The skip could itself drop a table that other nodes had: see [bug 214](bug-214-old-voters-outrank-a-newer-map.md).
