# Bug 1610: clocks that come back behind after a stop keep expired keys alive

**This is fixed for machines that had NTP before the stop, and open for others.**

**Found by.** A review of the assumptions.

**How it shows.** All machines stop, and their wall clocks come back behind, as they do with no battery. Keys that expired in the missing time are shown. A generated ID from that time can still run, at most once.

**Cause.** The stop is in doubt, but only for as long as the wall clocks say.

**Fix, in part.** If the clocks were synchronised before the stop, they now bound nothing until they are again. Every older key with a TTL waits until NTP answers, or an operator accepts the clocks. That wait is the cost.
A backup of `7e9ce451` does not say whether its clocks were synchronised, and counts as if they were. So after its restore on machines with no NTP, those keys wait for the operator too.

**What was tried.** The same rule for all clusters. Without NTP, every power cut then blocks every key with a TTL until an operator comes. That failed 11 of the 56 stories of stops, which require such a cluster to serve its keys.
A count of stops in generated IDs was not built: libraries make those with no answer from the cluster.

**Test.** `clocks_that_come_back_behind_show_no_expired_key_before_ntp_answers` passes. `no_expired_key_is_shown_after_a_stop_that_the_wall_clocks_leave_out` is expected to fail.
