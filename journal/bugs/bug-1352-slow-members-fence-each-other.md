# Bug 1352: members with slow handlers fenced each other

**A member that joins again asks for a release timeout of twice its longest gap between polls.**

**Who found it.** An independent test of the fix of [bug 1314](bug-1314-hung-member.md), which caused it.

**How it showed.** Two processors had a release timeout of half a second, and a handler that took 8 seconds. In 50 seconds they committed one of two events, after 12 calls.

**Cause.** The slow member is removed as hung, so its commit is fenced. It joins again while the other handles the same events, and the other is removed in turn.

**Fix.** A member that polls again has shown that it was slow and not hung. All five libraries raise its timeout, by at most ten times for each removal, so that one long freeze does not hide the next hang for hours. Doubling would have wasted a whole call of the handler for each step.

**Cost.** Such a member still loses a call or two. It keeps the longer timeout until it restarts, so a later hang takes longer to notice.

**Test.** The conformance case "slow members do not fence each other". Python's `test_two_slow_members_do_not_fence_each_other_for_ever` has a handler of 300 release timeouts, so it fails if the timeout is raised only once. Its first version ended each call as soon as the member was fenced, which hid from the member how slow its handler was.
