# A live scan showed a sum that never was

**A live page could show a counter with a later add and without one that had been acknowledged before it. It now waits until no such add is pending.**

- **Found by** an independent test of the core, with one node 5 ms further away and no fault.
- **It showed** as a balance of -100, where a client added 100, waited for the receipt, and then added -100.
- **Cause.** A page that waited for older intents passed over newer ones. Adds that share a lock are applied in any order. A get takes a lock for that reason.
- **Fix.** A page does not show a row that was written after an unresolved add to it voted. If the writers leave it no other moment, it holds back their Prepares, as a snapshot of one partition does.
- **Cost.** A page with such a counter can wait up to 2 s for its turn to do that.
- **Test.** `a_live_page_shows_no_sum_that_lacks_an_earlier_add`.
