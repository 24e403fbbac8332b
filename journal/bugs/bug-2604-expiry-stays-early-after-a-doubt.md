# Bug 2604: a key that was put in a doubt kept its early expiry

**This is fixed. If a machine that measured the stop ends the doubt, the keys of that doubt move by the stop, whatever the clocks are.**

**Found by.** A review of the fix of [bug 2602](bug-2602-pause-in-a-doubt-shows-keys-late.md), and then in the simulator.

**How it showed.** Two of three machines with NTP reboot for 30 s while the third's node is down, and a key is put. NTP answers at the leader alone, and the third node returns.
The key's expiry stayed 30 s early, and no page said so. An export would copy that time. Requests for the key would wait for its last 30 s.

**Cause.** A leader with a synchronised clock takes unconfirmed expiries for right, and only [delays their deletions](../delayed-deletions.md). It did so here too, though it knew that they lacked the stop.

**Fix.** Such expiries do not count as likely. A disputed leap still only delays, since it covers the older keys too, whose expiries must stay: that is [bug 1112](bug-1112-export-copies-an-early-expiry.md).

**Cost.** A key from the last second before that reboot moves too, as it does without NTP.

**Test.** `a_key_that_is_put_in_a_doubt_is_scanned_with_its_true_expiry_once_the_stop_is_measured`.
