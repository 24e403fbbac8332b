# A lone node on an old disk gave out table numbers again

**A group whose voters are all known to be old copies begins an epoch.**

**How it showed.** Seed 27020060 of the simulator, with `--recovery`. A cluster had shrunk to one node, which lost the end of its
log, and knew that. It made a second map of version 23, and used a lost table's number again.

**Cause.** A group that has been restored whole from snapshots goes on with no operator. It did so in its old epoch, so it gave out
terms, versions and table numbers again. That was so with any number of voters, and for partitions too.

**Fix.** `is_group_restored` makes a replica begin an epoch as it ends its probation, as `trust-disk` does. A group that cannot
tell that its disks are old is the cluster of an earlier moment, and still goes on as that did.

**Test.** `a_cluster_that_knows_all_its_disks_to_be_old_gives_out_no_number_again`, in `sim/tests/lost_log.rs`, with one node and
with three. It fails without the fix, as the seed does. `two_maps_of_one_version_do_not_stay_different` now reboots its machines,
so that nothing shows them that their disks are old.

**Cost.** Versions and table numbers jump after such a restore.
