# A named pause after a reboot kept keys in doubt for as long as their log had been idle

**The time for which a log was idle before a stop counts as measured, if all its lifetimes were confirmed.**

- **Found by** the author of [no-time-no-service](../no-time-no-service.md), as 5 s in one test.
- **How it showed.** A partition had no write for 3 minutes, all machines were off for 10 s, and the operator gave `--after-pause`. A get of an expired key then waited for over 3 minutes, and not for 10 s. After a quiet weekend, timers would have been days late.
- **Cause.** A restarted replica knows no age of its log. A leader used to log one leap to the time of the stop, and a disputed one for the rest. With no service in a doubt there is one leap, and the dispute took in all of it.
- **Fix.** If every lifetime was confirmed before the stop, the time up to the stop counts as measured, less whatever the nodes' sums have gained since the log's last leap.
- **Test.** `a_named_pause_after_a_reboot_delays_no_key_by_the_idle_time_before_it`.
