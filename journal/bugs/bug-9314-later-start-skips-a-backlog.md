# After a lost session, a later member's start skipped the group's backlog

**A group remembers the partitions that its former members read, and takes no start for them.**

**Who found it.** An independent test of the clients and connectors.

**How it showed.** The first member started at the oldest event, and a second named the end. Both lost their sessions, and the second joined again first. None of 20 events was processed, and the lag was 0.

**Cause.** A start at the oldest event commits nothing, and any member that found the group empty counted as its first.

**Fix.** When a stream's last member goes, the group's row keeps one bit for each partition that it read. A reset or a deletion of that offset clears the bit. Ignoring only a rejoin's start would miss a restart of all members.

**Cost.** A native group's row may end in one more field. Older rows open unchanged.

**Test.** `a_start_does_not_move_a_group_whose_former_member_read_from_the_oldest_event`, in `crates/testing/sim/tests/sim/groups/start.rs`.
