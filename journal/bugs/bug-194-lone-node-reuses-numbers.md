# A lone node on an old disk gave out table numbers again

**A control group whose voters are all known to be old copies waits for an operator, and then goes on in a new epoch.**

**How it showed.** Seed 27020060 of the simulator, with `--recovery`. A cluster had shrunk to one node, which lost the end of its
log, and knew that. It made a second map of version 23, and used a lost table's number again.

**Cause.** A group that had been restored whole from snapshots went on with no operator, and so with no new epoch. That was so with
any number of voters.

**Fix.** That of [bug 215](bug-215-old-lone-replica-goes-on.md).

**Wrong guesses.** At first such a group began an epoch by itself. But an old disk cannot know whether its group has since gone on
with other voters, and those give up their history for a later epoch. Old copies of a partition's leaving replicas then undid its
acknowledged writes. Next the group skipped only table numbers. It still used versions of the map again (seed 33100233), and the
simulator had to allow that.

**Test.** `a_cluster_that_knows_all_its_disks_to_be_old_waits_and_gives_out_no_number_again`, in `sim/tests/sim/lost_log.rs`, with one node and
with three, fails without the fix. `old_copies_of_all_the_leaving_replicas_undo_no_write` guards against the first guess.
`two_maps_of_one_version_do_not_stay_different` now reboots its machines, so that nothing shows them that their disks are old.

**Cost.** That of bug 215.
