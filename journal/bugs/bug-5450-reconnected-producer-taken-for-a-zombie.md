# An attempt at bug 4602 took a reconnected producer for a zombie

**It is fixed by undoing that attempt. No release had it.**

**Who found it.** An independent test of the attempt at [bug 4602](bug-4602-zombie-sends-an-uncommitted-position.md), with KafkaJS.

**How it showed.** A member had one producer and auto-commit, and sent all its positions. It committed offset 1 in one partition, and reconnected its producer. It read seven events of a second partition, and another member joined and left.
Its transaction with those events got `ILLEGAL_GENERATION` in all three tries. The group's offset was already past them, so a program that resumed there would skip them.

**Cause.** The rebalance wrote the owner's row again, so the auto-commit passed for the offset at which the owner began, and was left out as idle. The offset that remained had been reached by the ID's earlier client.

**Fix.** The attempt is undone, with its field in the stored layout. Bug 4602 is as wide as it was.

**Test.** `a_producer_that_has_reconnected_commits_its_members_auto_committed_events_after_a_rebalance`, in `transactions/tests/races`.
