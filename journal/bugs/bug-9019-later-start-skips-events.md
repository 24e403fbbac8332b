# A later member's start can skip events

**Open: a group does not record that it began at the oldest event, so the next member of the empty group counts as its first.**

**Found by** reading, in an independent test of membership changes.

**How it shows.** A consumer joins with no `start`, and leaves with nothing committed in some partition. The next member has a `start` at the end. The group commits that, and skips the partition's events.

**Cause.** `NativeMembers::admit` asks only whether the stream has a member now. A start at the oldest event commits no offset.

**What was tried.** Three fixes were dropped by argument. [Going by whether the group names the stream](../group-start.md) makes a group that was reset in one partition read the others from the oldest event.
Going by whether the group has had members does the same after a member that listed its partitions. Committing the oldest offset makes retention's next deletion an error for every consumer.
The fix is a mark for each stream in the group's row, which needs a new format of that row, and was not built.

**Test.** `a_start_does_not_skip_what_an_earlier_member_left_uncommitted` is expected to fail.
