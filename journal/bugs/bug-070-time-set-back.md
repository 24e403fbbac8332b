# After the time was set back, writes were too old

**Lifetimes follow the time back, and clients date their IDs by the time from which it was set back.**

After `accept-clocks` had corrected clocks that were an hour ahead, every put got "too old" while the status was healthy. Nothing expired for that hour either.

The time in a log only rose, because a forgotten ID must stay too old. Only IDs and the times of events now go by that highest time. A
[Retime](bug-058-leaps-of-cluster-time.md) sets the time of lifetimes back, and nodes give clients the highest time to date IDs by.

The test is `writes_and_expiry_go_on_after_the_time_is_set_back`. The IDs that are made until the clocks have caught up are all kept until then.
