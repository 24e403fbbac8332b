# Bug 9610: the accepted loss of an object left the cluster unhealthy

**An absent object is no fault if it overlaps an accepted gap.**

**Found by** an independent test of upgrades.

**How it showed.** The status said for good that the store had lost the object, so no upgrade or patch could go on.

**Cause.** `add_to_totals` ignored accepted gaps.

**Fix.** It passes over such objects. Other events of theirs that no disk has still show as missing history.

**Test.** `the_accepted_loss_of_an_object_leaves_the_cluster_healthy`.
