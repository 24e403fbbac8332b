# Bug 5000: segments that were kept for reuse took a small log past its size

**They are now deleted at the size that the workers keep to, which leaves a margin. No data was at risk.**

**Found by.** Repeated runs of the cluster tests on a busy machine.

**How it showed.** In 6 of 60 runs, a log of 32 MiB took up to 33.5 MiB.

**Cause.** Up to eight trimmed segments stayed for reuse until one more segment would have passed the size. That was checked after each new segment, but a large flush makes its segment larger, so the files could grow by several between two checks.

**Fix.** `log_target` gives one size for the workers and for the files. It is a quarter less than `--log-size`, but at most 32 MiB less.

**Cost.** A log that is nearly full reuses fewer segments. That was not timed.

**Test.** `nodes_keep_within_their_memory_and_writes_resume_after_deletes`, which now lists the log's files when it fails. It shows the bug only by chance.
