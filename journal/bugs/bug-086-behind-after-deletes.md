# A node at its disk limit stayed behind after the data had been deleted

**A follower at its disk limit installs a snapshot that is smaller than its own state.**

**How it showed.** Rows filled one node, and were then all deleted. Three minutes later it still had them.

**Cause.** At its limit it took neither entries nor a snapshot, so it never learned of the deletes.

**Fix.** A snapshot says how large the state is. A leader sends one to a follower that has fallen behind at its limit, even if the log still has
the entries, since those would begin with the puts. The follower installs it if it is a tenth smaller than its own state.

**Test.** `a_follower_at_its_disk_limit_installs_a_snapshot_that_is_smaller_than_its_state`, in `sim/tests/sim/catch_up_at_a_disk_limit.rs`.

**Cost.** Raft's general messages have one more byte.

**Review.** An independent review found no way for an offered snapshot to discard an entry that had counted. It found [bug 172](bug-172-given-up-draft.md), and the
cases that are [bug 173](bug-173-behind-at-the-disk-limit.md).
