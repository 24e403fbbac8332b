# Bug 443: a Java member that started at the end could skip events

**A fetch of start offsets that has been abandoned commits nothing, as in the other libraries.**

**How it showed.** A new group started at the end of an empty partition. A rebalance or a rewind began a second fetch while the first still waited for the end offset.
The second committed offset 0, and the member read from there. The first then got a later end and committed that, so the member's next commit failed and it went on past the events in between.

**Cause.** A start's commit expects offset 0, which stands both for no offset and for a committed 0. The other libraries cancel the fetch, but in Java its thread ran on.

**Fix.** The thread checks for cancellation after it has resolved the start. A start that was resolved before then is no later than the next fetch's, so its commit does no harm.

**Tests.** A test against a scripted node showed it. Both are gone, because [no library commits a start now](../group-start.md).
