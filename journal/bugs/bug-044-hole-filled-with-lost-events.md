# Bug 44: a hole was filled with lost events

**A hole is filled only from a replica whose epoch began at the same term.**

**How it showed.** One old copy was trusted twice while the clocks were behind, so one epoch began twice. A replica of the
first history returned, and another filled a hole from it before it had heard a leader.

**Cause.** An event store was marked only with the number of its epoch, and served any reader whose number was no higher.

**Fix.** It is marked with the term at which its log entered that epoch, and serves only readers with the same mark.
It also served those of epoch 0, which was [bug 293](bug-293-first-epoch-fills-from-any.md).

**Test.** `no_hole_is_filled_with_the_events_of_an_epoch_that_began_twice`, in `sim/tests/sim/trust_disk_events.rs`.

**Cost.** A replica that has yet to enter its group's latest epoch fills no holes until it has.

**Review.** An independent review read the marks for a store that has just started, and for one whose epoch is not named yet, and found no fault. Backups had the same mistake, which is [bug 221](bug-221-backup-of-a-lost-history.md).
The test had come to pass without the fix, because its second epoch had another number. It now checks that the two are the same.
