# Bug 521: an old copy of a lone replica served while the only other control voter's volume was late

**A control replica vouches for its node's map only if it could be elected alone.**

**How it showed.** In a review of [bug 505](bug-505-lone-copy-beside-late-volumes.md). The control group had two voters, as in a cluster of two. One booted on a copy from before its partition had moved, and the other without its volume.
After 2 s the copy led. If a third node had missed the move, it also returned an old value.

**Cause.** The control replica went on asking only if most voters had lost data, and one of two is not most.

**Fix.** It also goes on asking if its group has any other voter. The waiting replicas now name the voters whose volumes are late. They had named nobody, so `trust-disk --all` could pass over their node.

**Tests.** In `sim/tests/sim/lone_copy.rs`, `a_lone_replicas_copy_catches_up_though_its_only_peers_volume_is_late` and `a_lone_replica_names_the_wiped_control_voter_and_can_be_trusted_or_recovered`.

**Cost.** After a reboot, a partition's only replica waits for that volume, or for `trust-disk` or `recover`. The control group has no leader until the volume is back or `recover` has run, as before.
