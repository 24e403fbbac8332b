# A restart while a jumped clock is in doubt ends keys early

**Open. The doubt in a lone clock must outlive a restart, as the time that it doubts does.**

- **Found by** an independent test of the fix of [bug 9406](bug-9406-lone-clock-jumps.md), on real processes.
- **How it showed.** One monotonic clock jumped 8 s while two machines rebooted, and the cluster waited. The operator restarted the processes, or rebooted that machine, and then accepted the clocks. A key with a TTL of 45 s was gone after 37.1 s. After a jump of an hour it was gone at once.
- **Cause,** by reading. `LoneDoubt::MayHaveJumped` is only in memory, while the jumped time is saved. After the restart `lone_clock::judge` finds no jump, so `accept` keeps it and moves the expiries back with the date.
- **Fix.** None has been tried, for lack of time. Either the time before the jump is saved with the doubt, which changes a stored record, or no node saves a time that may have jumped. That one must still leave a floor above every stamp.
- **Test.** `a_reboot_while_a_jumped_clock_is_in_doubt_ends_no_lifetime_early`, in the model, is expected to fail.
