# Bug 1304: a paused member committed its events twice

**A removed member's uncommitted entries are always fenced, and a native group's generations never repeat.**

**Who found it.** An independent test of the libraries under faults.

**How it showed.** A group's only member was paused for 75 seconds before its first commit. It got ten events again, and committed them as twenty.

**Cause.** The idle group was deleted, so generations began again at 1. The library sent its old entry under its new member ID.

**Fix.** Libraries give such entries generation 0. Each Raft group also has a counter row that is at least every deleted group's last generation, and a new native group starts above it.

**Cost.** One row for each Raft group.

**Test.** The conformance case "an earlier membership's events are fenced". `a_generation_does_not_repeat_after_a_deletion_or_a_failover`.
