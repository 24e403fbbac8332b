# With one node down and one at its disk limit, even deletes timed out

**Once a replica is at its disk limit, a replica that is down counts as having no room.**

**How it showed.** [limits](../limits.md) admitted it, and the simulator showed it: puts and deletes both timed out.

**Cause.** A follower at its limit takes entries only while its group refuses new data. The group did not, because it counted the dead replica as having room.

**Fix.** Pressure reports say whether the node is at its limit. Counting a dead replica from 85% on would have been simpler, but would refuse writes that
the group has room for. A follower that had already fallen behind at its limit was left to [bug 173](bug-173-behind-at-the-disk-limit.md).

**Test.** `with_one_replica_down_and_one_at_its_disk_limit_puts_are_refused_and_deletes_commit`, in `sim/tests/sim/catch_up_at_a_disk_limit.rs`.

**Cost.** A pressure report has one more byte.
