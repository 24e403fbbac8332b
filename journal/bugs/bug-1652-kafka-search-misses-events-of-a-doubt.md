# Bug 1652: Kafka's search by time misses events that were dated in a doubt

**This is open. No fix was built.**

**Found by.** The fix of [bug 1110](bug-1110-read-from-a-time-misses-events.md), which covers native reads only.

**How it shows.** All machines reboot with no NTP, and an event with no creation time is acknowledged. ListOffsets for a time just before that passes the event, so a consumer that seeks there never gets it.

**Cause.** The event's timestamp is its commit's date, which is early by the stop. The search goes by timestamps alone.

**What is left to try.** The search could also start a native read from that time, and take its first event with no creation time if that comes sooner.
The answer would then have a timestamp before the one that was asked for. That breaks Kafka's contract, and Kore's promise of an exact look-up.
Only right dates satisfy both, and bug 1110 says why neither holding appends nor dating by the wall clocks will do.

**Test.** `kafkas_search_by_time_finds_the_events_that_were_dated_in_a_doubt` is expected to fail.
