# Bug 2003: a log that was too large for its disk filled it for good

**The log keeps to about a quarter of the disk that the node can use, whatever `--log-size` says.**

**Who found it.** A review of the limits.

**How it showed.** With `--log-size 1GiB` on a disk of 200 MiB, overwriting one row filled the disk. The default size does the same on a large disk that others have nearly filled.

**Cause.** Checkpoints and trims are due by the log's size, which the disk could not reach.

**Fix.** A node lowers the size as it starts, with a warning. The gauge lowers it further with `Input::LogLimit`, down to a sixteenth, and raises it again when there is room.

**Cost.** More checkpoints on such a disk.

**Test.** `a_log_keeps_to_the_room_that_its_disk_has`.
