# Bug 2801: a tail spun for ever on a partition that had had a Kafka transaction

**A reader that is told of events beyond the tail cache marks the cache as stale.**

**Who found it.** The fault suite, before any release.

**How it showed.** A node's thread for clients took a whole core, and answered no call.

**Cause.** The fix of [bug 2304](bug-2304-readers-end-within-a-transaction.md) gave a cached page the store's end. The tail asked again at once, and the cache had nothing new until the notifier ran.
That is a task of the same thread, to which the loop never yielded.

**Fix.** The next read then looks at the store.

**Test.** Four of CI's runs of the fault suite failed without it, three of them within a minute.
