# Bug 130: a copy from a clean stop could undo what a later process wrote

**The record of a clean stop no longer shows that a disk is complete. Only the [flush record](../flush-record.md) does.**

**How it showed.** A stops cleanly while B is away, and its disk is copied. An operator truthfully trusts A's next process
while C is away, and A and B commit. A's machine reboots with the copy, and it meets C while B is away. The two went on without
those writes. It needed no operator if C's volume was late, and was mounted just before the copy met it.

**Cause.** The stop record excused B if C knew of no later process, and that process never met C. To the copy and C, this was
exactly the restart for which the record existed.

**Fix.** The shortcut is gone. The other way was to refuse `trust-disk` on such a disk, which would have left only `recover`
after most stops of a whole cluster. The record is no longer written.

**Test.** `a_rebooted_copy_from_a_clean_stop_undoes_nothing_that_a_trusted_process_wrote` and `a_copy_from_a_clean_stop_does_not_go_on_with_a_volume_that_has_just_been_mounted`, in
`sim/tests/sim/old_disk.rs`. Both fail with the shortcut. Five tests in which a node restarts by itself no longer switch its machine off
for that restart.

**Cost.** A node that stops cleanly while another is down now waits for that one, or for `trust-disk`, if it comes back after a
reboot, on another machine, at another path or with a new `/dev/shm`.

**Review.** An independent review read the flush record's file and the voting condition, and found the late volume above and
[bug 132](bug-132-original-after-its-clone.md). A full or missing `/dev/shm`, leftovers and other users' files were judged by
reading, and cost only a wait.

A second reading found that `would_know` and the required peers, in `replica/recovery/complete_disk.rs`, are left with no mutant. The stories that covered them switch the machine off, and
so no longer reach them. It also judged the five changed tests weaker, by exactly this fix's cost. `partial-return` now loses the flush records after its clean stops too,
so that it still needs `trust-disk`.
