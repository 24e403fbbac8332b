# Bug 277: after a kill, one handler could stop all the processors of its process

**No handler waits for its turn for over a minute. A crash in a call that has missed its exclusive turn does not count.**

**How it showed.** By a review of [bug 274](bug-274-blamed-for-another-processor.md), in all four libraries. A process was killed while a handler had one event. After
its restart, that event needed the process to itself. If any handler then hung, or waited for another processor of the process, no other handler was ever called again.

**Cause.** The waits for the readers-writer lock had no limit, and one kill was enough to make a writer.

**Fix.** After a minute the handler is called without the lock. It then does not send `is_exclusive`, so the coordinator counts no crash against its event.

**Test.** The conformance cases `beside_a_hung_suspect` and `suspect_beside_a_hang`, in `bystanders.rs`.

**Cost.** While the handler of an event that has crashed hangs, each call of another handler waits for a minute. And an event whose handler takes
over a minute can be blamed for another processor's crashes.
