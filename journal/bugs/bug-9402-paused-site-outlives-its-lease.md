# A paused site committed, though its clocks showed that its lease was over

**Whatever the wall clock or a peer's time gains on a node's monotonic clock counts against its site lease.**

- **Found by** a test of the known limits, on real processes.
- **How it showed.** The first site's machines were paused through a promotion. They woke with right wall clocks, and paid a claim again.
- **Cause.** The lease went by the monotonic clock alone, which a pause stops.
- **Fix.** The lease has an end on each clock, and every check reads both. The system worker also takes each gain of over 100 ms off the lease, and ignores earlier tickets. A node that ran on is often outvoted before the others can read its time, so its heartbeats go on showing that lead. Tickets keep their format, since a standby is upgraded before its first site.
- **Test.** `a_paused_site_serves_nothing_once_any_clock_shows_that_its_lease_is_over`.
- **Cost.** A wall clock or a peer's monotonic clock that jumps by the lease stops a node until the next renewal, which is 2 s at most. A site whose clocks all stood still reads as one that was never paused, and still serves.
