# Bug 9612: the second run of a stopped import fires timers again

**A file for a table with a change stream is checked whole first, but a stopped import cannot be resumed.**

**Found by** an independent test of the clients.

**How it showed.** An import stopped at a bad line, and advised a second run. A hold was released twice, and another both captured and released.

**Cause.** A timer that has fired or been cancelled is an absent row, so `--if-absent` puts it again.

**Fix.** A bad line in a file now stops the import before any write. After a bad line in a pipe, or a failure of the cluster, the command says what a second run would do. That is no fix. The fix left to try is a token in the failure that names the batches which are still to be sent, with the IDs of those in doubt. IDs made from the contents were rejected, since a deliberate second import would then do nothing.

**Test.** `a_file_of_timers_with_a_bad_line_sets_none`. `the_second_run_of_a_stopped_import_fires_no_timer_again` is expected to fail.

**Cost.** Such a file is parsed twice.
