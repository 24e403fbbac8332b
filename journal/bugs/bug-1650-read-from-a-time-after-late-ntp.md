# Bug 1650: after a reboot with late NTP, a read from a time began too early

**This is fixed. The believed stop now bounds how early the events of its doubt are dated.**

**Found by.** An independent test of the fixes of cluster time, on real processes. No release had it.

**How it showed.** All machines reboot with right clocks, and NTP answers 11 s later. A read from a time in those seconds gave every event since the reboot, and did so for good.

**Cause.** [Bug 1610](bug-1610-clocks-come-back-behind.md) leaves such a stop unbounded until NTP answers. [Bug 1110](bug-1110-read-from-a-time-misses-events.md) kept that bound for the doubt's events.

**Fix.** An unbounded period stays open across leaps that add no time, and the leap that believes the stop bounds it.

**Cost.** None. Such a read still begins early until NTP answers, and for good if the time leapt in the doubt. It misses nothing.

**Test.** `a_read_from_a_time_skips_the_earlier_events_of_a_doubt_once_ntp_has_answered`.
