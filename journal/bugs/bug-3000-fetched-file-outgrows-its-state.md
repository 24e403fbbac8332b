# Bug 3000: a file that a peer fetched grew to a hundred times its state

**Fixed. A peer that has over four times the state left to read gets a new file.**

**Who found it.** A sweep of fresh seeds on `ccc60db2`: 93003023 with `--snapshots`, and 93005598, 93005532 and 93010273 with `--mixed`. Nearly one seed in a thousand failed so.

**How it showed.** Replicas were still restoring 30 s after the faults had ended. One had fetched 4.8 MB for a state of 112 kB.

**Cause.** A sender kept its file for a peer however far behind that fell, so the peer had to read every old version after the writes had ended.
[Bug 2002](bug-2002-burst-overruns-the-log.md)'s fix made that common. It let checkpoints follow each other with no tick between them, and each repeats all intents. In a log of 16 KiB, one file grew by 2.3 MB a second, and the whole log by 1.3.

**Fix.** A fetch that leaves over four times the state unread no longer pins the file, and asks for a rewrite. A file that is being fetched gets a checkpoint for the log's sake only after 128 KiB of log.

**Cost.** A transfer that is given a new file starts again. A log under 512 KiB is checkpointed later while a peer fetches.

**Test.** `a_transfer_that_the_writes_have_outrun_goes_on_with_a_new_file` and `a_file_that_is_being_fetched_grows_far_slower_than_a_small_log`.
