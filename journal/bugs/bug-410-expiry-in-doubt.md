# Bug 410: a row that is put while a stop is in doubt says too early a time

**This is open in part. No export has such a row, but no code can give the right time. The key lives for its TTL, but the time at which its row says that it expires is early by the stop, until the doubt ends.**

**How it shows.** All machines are off for two minutes. A key is put with a TTL of a minute before the clocks are accepted. Its row, and its event in a change stream, say that it expired a minute before it was put.
A row should be removed soon after the time that it says. An export had the same time, so an import ended the key early, or at once. So it did if cluster time was behind the wall clocks, as after slow clocks were put right.

**Cause.** A row says when it expires in cluster time, which [leaves out a stop that is in doubt](bug-061-guessed-stop.md). The row [moves](bug-058-leaps-of-cluster-time.md) when the doubt ends.

**What is fixed.** A page of a scan says if it has a row with a TTL while the time is in doubt: if a stop is, if the wall clocks are over 10 s away, or if its rows have yet to move. `kore table export` then fails.
The leader says this with the rows, because a look at the status before or after would miss a doubt in between. A [backup](bug-161-lifetimes-that-grow.md) needs no such rule, as it keeps the doubt with the rows.

**Cost.** Rows that have a TTL cannot be exported until the clocks are corrected or accepted. A page has one more field.

**Why the rest cannot be fixed.** Take two runs: a stop of two minutes with right clocks, and a stop of a moment with clocks that are then two minutes fast. The nodes read the same in both, so the row says the same,
but the key ends at true times that are two minutes apart. To add the stop that the clocks show would be right in the first run. In the second, the key would be removed before the time that it says, which is the worse error.
A row with no time means a key with no TTL. To hold up every put that has a TTL would stop leases and idempotent Kafka producers until an operator came.

**Events.** An event that commits in the doubt gets the same early time, and keeps it, because replays must be identical. So a read from a time can start after it, as in [bug 496](bug-496-commit-time-after-a-pause.md).
Retention [allows for that](bug-470-events-aged-by-a-stop.md). `an_event_that_commits_in_a_doubt_has_the_right_time`, in `sim/tests/sim/retention.rs`, is expected to fail.

**Test.** `so_does_one_that_is_put_while_a_stop_is_in_doubt`, in `sim/tests/sim/clocks_after_a_stop.rs`, is expected to fail. The tests of the fix are `a_scan_says_so_if_its_rows_expire_by_a_time_in_doubt`,
and `a_row_is_not_exported_with_a_time_by_which_an_import_would_end_it` on real processes.

Fixed for synchronised clocks by [one rule for time](../one-rule-for-time.md). Without them it is a stated assumption.
