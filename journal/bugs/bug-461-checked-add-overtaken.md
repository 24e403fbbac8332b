# Bug 461: the event of an add that had checked its counter came too late

**If a batch with events away from home reads or checks a counter that it adds to, it locks that counter as a put does.**

**How it showed.** One batch added 5 on condition that the balance was absent. A second added 1, and so can only have come later. Its event was published first.
No fault was needed, only a slow message.

**Cause.** Since the review of [bug 63](bug-063-events-of-adds.md), unbounded adds share the lock that they hold until their events have offsets. That is right only if they
commute. The condition had a lock of its own, but gave it up as the batch was applied.

**Fix.** The two locks become one exclusive lock. The log holds a sub-batch's locks, so old entries replay as they did.

**Test.** The story `an_add_that_looks_at_its_counter_is_not_overtaken`.

**Cost.** Such a batch keeps other adds waiting for one more round. It was not measured.
