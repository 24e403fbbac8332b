# Bug 141: a correct copy was discarded after 60 elections

**A leader keeps the last 16 terms from before its epoch, so it can still verify a replica that has been away since then.**

**How it showed.** By reading. A replica was away from before a `trust-disk` until about 60 elections after. It then
discarded its copy, although the leader's log had all of it.

**Cause.** The leader's history has 64 terms, and later ones pushed out the term of that replica's last entry.

**Fix.** The last epoch has at most 48 of the 64 while there are earlier terms to keep. A replica that was already further
behind than that still discarded its copy. The fix of [bug 144](bug-144-far-behind-at-an-epoch.md) has replaced this one.

**Test.** `a_replica_that_missed_many_elections_around_a_gap_can_be_verified`, in `node/src/record/term_history.rs`.

**Cost.** None.
