# Bug 1320: slow kills of a hanging handler make a dead letter

**Fixed. An event became a dead letter if its handler hung on it through several kills in a row. Only a handler [makes a dead letter](../only-handlers-make-dead-letters.md) now.**

**Who found it.** A review of the documented limits.

**How it showed.** See [bug 278](bug-278-frequent-kills.md). The last kill must come over 10 seconds after its process started.

**Cause.** The coordinator hears the same of a kill as of an event that exhausts memory: a call that never returned.

**Fix.** Crashes are no longer counted. No fix was possible while an event that crashes its process must become a dead letter. Take two histories of one partition. In the first, an event makes its handler allocate until the kernel kills the process, a minute into each call. In the second, the event is sound, its handler waits for a bank that is down, and a supervisor kills the process a minute into each call. Both signals are SIGKILL, so the library and the coordinator see the same messages at the same times. Any rule gives up on both events or on neither, and on neither means that the first stops its partition for ever. A limit on a call's length only moves the minute. The success of other events proves nothing, since only this one may need the bank.

**Cost.** An event that crashes its process waits for an operator.

**Test.** The conformance cases *crashes make no dead letter* and *kills and stops make no dead letter*.
