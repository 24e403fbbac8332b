# `backup export` of a cut in a doubt exited with 0

**A script went on to import expiry times that could be too early.**

- **Found by** a review of the code, and the test that was written for it.
- **How it showed.** Where `table export` fails, the command only warned of a stop in doubt. After a jump of the clocks it said nothing, and printed times that had passed an hour before the cut.
- **Cause.** It asked only the group's state, and not the cut's time.
- **Fix.** It prints every row, and then exits with 1 if any has such a time. Nothing ends a cut's doubt, so a refusal would hide its rows for good.
- **Cost.** A script that exports such a cut now stops.
- **Test.** `the_export_of_a_cut_in_a_doubt_prints_every_row_and_fails`.
