# Bug 445: in Go, Java and Python, a tail could call a new partition unknown

**A tail of chosen partitions uses the cached map only if that has them all, as the Rust client's does.**

**How it showed.** A stream gained a partition, and the control group then took over 0.4 s to answer, as in an election. A tail of that partition failed with "unknown partition", which nobody retries.

**Cause.** These libraries fall back on their cached map, so that a stream can be read without the control group. They did so even if it lacked the partition.

**Fix.** In that case they wait for the latest map, and fail as unavailable if none comes.

**Tests.** One against a scripted node in each library. The fix costs nothing.
