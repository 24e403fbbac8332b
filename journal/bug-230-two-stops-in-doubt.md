# A key that is put between two stops in doubt does not age by the second

**This is open. Such a key outlives its TTL by at most the second stop, and never ends early.**

While a stop is in doubt, cluster time leaves it out. When an operator accepts the clocks, a [Retime](bug-058-leaps-of-cluster-time.md) moves the lifetimes that began since by the whole leap. If all
machines were off a second time, the leap includes that stop too. The same happens to the age of a backup that is taken in doubt and restored.

The operator vouches for the clocks as they are now, and so for the sum of the two stops. Only the clocks of the time between could say how that divides, and they are the ones in doubt. If they were
slow, the first stop was longer than they said, and trusting them would end lifetimes early. So the whole sum counts as the first stop.

A new leader in doubt also takes all the time since its log's last entry for a leap, because its own lower bound may differ from the last leader's. So these keys do not age while their partition has
no leader. That part could be fixed if each lower bound had a name, by which a leader could tell that it has the same one.

The test is `a_key_that_is_put_between_two_stops_in_doubt_ages_by_the_second`.
