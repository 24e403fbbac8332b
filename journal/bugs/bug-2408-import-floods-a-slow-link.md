# Bug 2408: an import failed on a link of 10 Mbit/s

**An import starts with one batch in flight, and sends more only while they are quick.**

**Who found it.** An independent test of the fix of bug 1106.

**How it showed.** It stopped with rows of unknown outcome.

**Cause.** Its first 8 MiB were sent at once, and outlasted the timeout. It slowed down only for rows that had an expiry.

**Fix.** It starts slowly, as TCP does. A batch that takes a second longer than the quickest halves the number in flight, and so does one with expiries that takes over a second. A first try allowed half the timeout. That failed, because a client closes a connection on which its refresh has waited for 2 seconds.

**Cost.** Five round trips pass before 32 batches are in flight.

**Test.** `an_import_sends_no_more_at_once_than_its_link_carries_within_the_timeout`.
