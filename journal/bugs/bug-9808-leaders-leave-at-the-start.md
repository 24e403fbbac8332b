# Bug 9808: leaders of a new cluster handed over for a moment without the time

**A replica leads for its first second without the time.**

**Found by** the full CI, after the fix of bug 9801.

**How it showed.** A test that needs the preferred leader failed in 5 of 20 runs, within a second of the founding.

**Cause.** By reading: nodes learn the time a moment apart, and a leader that lacked it left at once.

**Fix.** It waits for 100 ticks of leading.

**Test.** `large_record_batches_are_logged_compressed_and_commit_once_through_crashes`, by chance.
