# Bug 292: a backup missed changes to a stream that was created during its cut

**A backup takes a new cut if a table or stream was created during the last.**

**How it showed.** A stream was created as a cut began, and took 400 events. Its limit in bytes was lowered just after the cut, and the backup succeeded with 12 of them.
One that was dropped just after the cut was missing altogether.

**Cause.** [Bug 267](bug-267-retention-lowered-at-the-cut.md)'s fix compares two maps, and looked only at what the first one has.

**Fix.** The two maps must have given out the same numbers too.

**Test.** `a_stream_created_as_a_cut_began_does_not_pass_a_later_retention_for_an_earlier` and the test after it, in `cli/tests/cluster/backup_faults.rs`.

**Cost.** A table or stream that is created during a backup's cut costs that backup another cut. If that never stops, the backup fails.
