# A simulated base outlasted the time for it

**The simulator was at fault. Its limit now leaves out the delays that it imposes itself.**

- **Found by** a sweep of fresh seeds: 96135781 with `--backups --follow`, at `9dd59867`.
- **How it showed.** No point could be restored within 120 seconds of the faults, though points were stored all along.
- **Cause.** The first base was still being copied, and had 617 of its 676 events. The run had drawn 5 kB a second, reads of 200 bytes and one read at a time. So its 300 kB took a minute, and each read that the simulator lost took ten seconds more.
- **Fix.** The limit is still 120 seconds, plus what the rate limit takes for the bytes that have been copied, and the waits for lost reads. Bytes that are copied again earn nothing. The whole has the 600 seconds of any other simulated backup. The seed passes.
- **Tests.** `a_base_has_the_time_that_its_rate_limit_takes` failed with the old limit. `a_backup_that_copies_nothing_has_no_more_time_for_its_rate_limit` shows that a backup which is stuck still fails at 120 seconds.
