# One machine's reboot between two cuts moved a timer

**Fixed. Outside a doubt, a dispute moves no expiry unless a node of the quorum has found that it was paused. That was so only with synchronised clocks.**

**Who found it.** A sweep of fresh seeds: 97012694 with `--mixed`, on `7dbdc1e9`. An independent test then showed it on real processes, where every key moved by 2.6 s.

**How it showed.** A timer fired with an expiry 1.5 s later than its row had. The clocks had no NTP, and no machine had been paused.

**Cause.** Two nodes went on while the third was cut off. One of the two rebooted, and heard only the third, so it disputed the time that it had missed: its majority might have been paused.
The other one then restarted, so no replica had measured the log's age, and the next leader logged a leap. With no NTP, a dispute alone made that leap move every key.

**Fix.** Such a leap [delays deletions](../delayed-deletions.md) instead, as it does with synchronised clocks. No key ends earlier than before.

**Cost.** With no NTP, a majority may be paused, take a put, and reboot before it finds the pause. That key now shows too early an expiry, and an export copies the date. It is still not deleted early.
The same test showed that in three runs of three. The fix was kept, because the old bug needs only a cut and reboots, and a paused majority already gave [such exports](bug-1112-export-copies-an-early-expiry.md).

**Test.** `a_reboot_of_one_machine_between_two_cuts_moves_no_expiry`.
