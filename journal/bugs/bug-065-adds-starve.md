# Adds starved among escrow adds

**After half a second of conflicts, all of a batch's adds lock exclusively, so that the batch queues by its age.**

A chargeback with no floor ended as contended after 30 s, while 12,000 younger escrow withdrawals committed.

An add that could take a pending escrow add past its bound has a conflict, whatever its age. The fall-back to exclusive
locks changed only the locks that guard a bound, and an unbounded add has none. So it never entered the lock's queue,
and never held a younger add back.

The test is the story `an_add_does_not_starve_among_escrow_adds`. Younger adds now wait for such a batch, which is the
only cost.

**Review.** An independent review reproduced a second report, of escrow transfers that ran out of time near their floor. It had another cause,
and is [bug 151](bug-151-escrow-convoy.md).
