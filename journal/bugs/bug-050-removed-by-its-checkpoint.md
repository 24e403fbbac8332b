# Bug 50: a trusted replica whose checkpoint had it removed began epochs for ever

**A replica does not campaign while a checkpoint that is ahead of its log says that it is no voter.**

**How it showed.** A log was cut behind its checkpoint while the partition was moving off that node, and the disk was then
trusted. The replica won every election and stepped down at once, so nothing committed.

**Cause.** It campaigned by its old log. A leader must first install a checkpoint that is ahead of its log, and one in which
it is no voter cannot be installed.

**Fix.** Such a replica neither campaigns nor holds back a rival.

**Test.** `a_trusted_replica_whose_checkpoint_has_it_removed_takes_writes`, in `sim/tests/sim/trust_disk.rs`.

It fails without the fix if that replica wins the first election, so it runs with several seeds.

**Cost.** None.
