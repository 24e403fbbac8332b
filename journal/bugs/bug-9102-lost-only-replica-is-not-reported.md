# Bug 9102: an only replica on a disk from before it came did not say that its data was lost

**A group's only holder that has no log of it, and is no founder, stays on probation and says that a majority has lost data.**

- **Found by** the simulator: `--relays --recovery`, seed 77013459.
- **How it showed.** With one replica, a group moved to B, and B came back on an old copy of its disk. The partition had no leader for good, and nothing asked for `kore cluster recover`.
- **Cause.** B's empty log named the founder as the only voter. With nobody to ask, B left probation. A lost majority was seen only if that founder had been retired.
- **Fix.** `majority_with_data_loss` names B once its map has been checked. `recover` then starts the group again, empty. The data was lost with the disk.
- **Test:** `lone_copy::a_copy_from_before_the_only_replica_came_says_that_it_must_be_recovered`.
