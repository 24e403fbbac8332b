# Bug 293: a replica in epoch 0 filled a hole with the events of a later epoch

**A hole is filled only from a replica of the same epoch, and epoch 0 is no exception.**

**How it showed.** In the simulator, old disks were trusted, and took writes. A replica of the first history returned with a hole, and filled it before it heard a leader.
The operator then trusted that replica, and it kept the other history's events for good.

**Cause.** Any store served a reader of epoch 0, on the grounds that the reader would truncate when it entered the later epoch. It never enters one that is given up.

**Fix.** The exception is gone.

**Test.** `no_hole_of_the_first_epoch_is_filled_from_a_later_one`, in `sim/tests/sim/trust_disk_events.rs`.

**Cost.** A replica that has yet to enter its group's first recovery fills no holes until it has, as with any later one.
