# An export that was cut off exited with 0

**When the reader of its pipe ended, an export stopped in silence with exit code 0. Both exports now fail, and say that they are incomplete.**

- **Found by** an independent test of tables.
- **It showed** as 120 of 20,000 rows from `kore table export` and `kore backup export`.
- **Cause.** Every command took a closed pipe for `head`, which needs no more.
- **Fix.** `Failure::of_export` makes it exit code 1.
- **Cost.** `kore table export orders | head` now prints an error.
- **Test.** `an_export_whose_reader_leaves_fails_and_says_so`.
