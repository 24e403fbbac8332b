# Bug 3103: the status said to wait for NTP where that never helps

**It says so only if NTP will end the doubt.**

**Found by.** An independent test of restores, with [bug 2650](bug-2650-restore-hides-a-new-step.md).

**How it showed.** After a restore of a backup of 0.1.0, or any stop before which the clocks were not synchronised, the status said "Wait for NTP". Only `accept-clocks` ends that doubt.

**Cause.** The state `unconfirmed` stood both for that and for a long stop that awaits NTP.

**Fix.** A node that awaits NTP reports `behind` however long the stop was, as it did for a short one. That state's text is right for it, since every older key waits. The text of `unconfirmed` names only `accept-clocks`.

**Cost.** Scripts see the other state while NTP is late.

**Tests.** `with_unsynchronised_clocks_only_doubtful_keys_wait_and_each_error_names_the_clocks` and `a_long_power_cut_needs_no_command_once_the_clocks_are_synchronised_again`.
