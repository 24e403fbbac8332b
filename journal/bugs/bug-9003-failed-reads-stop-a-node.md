# Failed reads of the log stopped a running node

**The log needs no read in order to go on.**

- **Found by:** an independent test at peak load, with a shim that fails reads.
- **How it showed:** The node exited with "damaged at byte 0" as its log took the next segment. The file was sound. A start with faltering reads exited too.
- **Cause:** The log read back the header that it had just written, and gave up at the second failure. A start gave up at the first failed read of its replay.
- **Fix:** After a failure the header is kept in memory. A replay reads a flush again for ten seconds. A start still ends if the device fails for longer, or fails while recovery copies a segment, because going on would lose what is only unreadable for now.
- **Test:** `the_log_takes_its_next_segments_while_no_header_can_be_read` and `a_start_replays_the_whole_log_though_some_reads_fail`.
