# Bug 1651: the status was healthy while every older key with a TTL waited

**This is fixed. Clocks that have lost NTP in a stop, and show hardly any stop, now count as behind.**

**Found by.** An independent test of the fixes of cluster time, on real processes. No release had it.

**How it showed.** A cluster with NTP is rebooted, restored or promoted within 10 s, and has no NTP afterwards. Gets of keys with an hour to live failed, and so did scans. `kore cluster status` exited with 0.

**Cause.** A stop of under 10 s counted as harmless. Since [bug 1610](bug-1610-clocks-come-back-behind.md), such clocks bound nothing.

**Fix.** A node reports its clocks as behind, which is unhealthy. The status says to wait for NTP, or to accept the clocks.

**Cost.** `kore cluster status --wait` waits for NTP after a short stop, as it does after a long one.

**Test.** `nodes_report_that_every_older_key_waits_for_ntp_after_a_short_stop`.
