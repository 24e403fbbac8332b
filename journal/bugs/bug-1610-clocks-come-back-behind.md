# Bug 1610: clocks that come back behind after a stop keep expired keys alive

**This is fixed, by [no-time-no-service](../no-time-no-service.md). Nothing is served until the time is known.** The test is `no_expired_key_is_shown_after_a_stop_that_the_wall_clocks_leave_out`. The rest of this entry is from before that.

**Found by.** A review of the assumptions.

**How it shows.** All machines stop, and their wall clocks come back behind, as they do with no battery. Keys that expired in the missing time are shown. A generated ID from that time can still run, at most once.

**Cause.** The stop is in doubt, but only for as long as the wall clocks say.

**Fix, in part.** If the clocks were synchronised before the stop, they now bound nothing until they are again. Every older key with a TTL waits until NTP answers, or an operator accepts the clocks. That wait is the cost.

**What was tried.** The same rule for all clusters. Without NTP, every power cut then blocks every key with a TTL until an operator comes. That failed 11 of the 56 stories of stops, which require such a cluster to serve its keys.

**Why the rest cannot be fixed.** A stop of an hour, after which the clocks are an hour behind, reads the same as a stop of a second. Without NTP, Kore promises to serve after that one, and to hold only the keys that the clocks put in doubt.
So it shows the key in both. An ID that was generated early in that hour has the bytes of one that is made just after the short stop, and writes must go on during a doubt. So it runs in both.
A count of stops in the ID would not help, since libraries make IDs with no answer from the cluster, and a batch that is retried across the short stop must still run.

**A second attempt.** A review held that the rule for all clusters has only a price. It was built again, and it does pass that test. But 12 of the other 61 stories of stops then failed.
Every older key with a TTL waits, and so does each scan of its table, from any power cut until an operator comes. Release 0.2.0 promises that a cluster with no NTP serves after such a stop, and holds only the keys that its clocks put in doubt. So the rule breaks another promise, and by the two runs above no weaker one can help.
