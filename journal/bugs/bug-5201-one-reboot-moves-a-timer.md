# One machine's reboot between two cuts moved a timer

**Fixed. Outside a doubt, a dispute moves no expiry unless a node of the quorum has found that it was paused. That was so only with synchronised clocks.**

**Who found it.** A sweep of fresh seeds: 97012694 with `--mixed`, on `7dbdc1e9`. It has not been shown on real processes.

**How it showed.** A timer fired with an expiry 1.5 s later than its row had. The clocks had no NTP, and no machine had been paused.

**Cause.** Two nodes went on while the third was cut off. One of the two rebooted, and heard only the third, so it disputed the time that it had missed: its majority might have been paused.
The other one then restarted, so no replica had measured the log's age, and the next leader logged a leap. With no NTP, a dispute alone made that leap move every key.

**Fix.** Such a leap [delays deletions](../delayed-deletions.md) instead, as it does with synchronised clocks. No key ends earlier than before.

**Cost.** With no NTP, a majority may be paused, take a put, and reboot before it finds the pause. That key now shows too early an expiry, and an export copies the date. It is still not deleted early.

**Test.** `a_reboot_of_one_machine_between_two_cuts_moves_no_expiry`.
