# Bug 43: a table number was used twice

**From cluster version 3, the table numbers that a new epoch skips depend on that epoch.**

**How it showed.** A get from a new, empty table returned a row of a table that had been lost with a trusted disk.

**Cause.** Each epoch skipped 10,000 numbers. The lost part of the control log had begun an epoch of its own, so both
histories skipped to the same number.

**Fix.** The skip is longer by the epoch, which counts seconds, modulo 65,536. So the two histories start as many numbers
apart as there were seconds between their epochs.

**What is left.** This only makes it rare. The rest is [bug 143](bug-143-table-numbers-can-meet.md).

**Test.** `a_new_table_has_no_rows_of_a_table_that_was_lost_with_an_earlier_epoch`, in `sim/tests/sim/trust_disk_tables.rs`.

It fails without the fix. It loses the map that is saved with the checkpoints too, which would otherwise outlive the cut log.
See also `two_epochs_that_follow_one_map_give_out_different_table_numbers`, in `control/tests/rules.rs`.

**Cost.** The numbers last for about 12,000 epochs of the control group, where they lasted for 53,000.
