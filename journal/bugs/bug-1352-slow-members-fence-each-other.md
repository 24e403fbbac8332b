# Bug 1352: members with slow handlers fence each other

**Open. In a group of two or more, a poll that takes over ten release timeouts to handle may never commit.**

**Who found it.** An independent test of the fix of [bug 1314](bug-1314-hung-member.md), which caused it.

**How it showed.** Two processors had a release timeout of half a second, and a handler that took 8 seconds. In 50 seconds they committed one of two events, after 12 calls. Before that fix, two calls committed both. By default the handler must take five minutes. Nothing is lost or doubled.

**Cause.** The slow member is removed as hung, so its commit is fenced. It joins again while the other handles the same events, and the other is removed in turn.

**Fix.** None yet. Raise `release_timeout`, or take fewer events in a poll. A member that returns from a removal could double its release timeout. The fix of bug 1314 stays, because that bug stopped partitions with no setting to help.

**Cost.** None.

**Test.** `test_two_slow_members_do_not_fence_each_other_for_ever`, which is expected to fail.
