# Bug 1320: slow kills of a hanging handler make a dead letter

**Open. An event becomes a dead letter if its handler hangs on it through several kills in a row.**

**Who found it.** A review of the documented limits.

**How it showed.** See [bug 278](bug-278-frequent-kills.md). The last kill must come over 10 seconds after its process started.

**Cause.** The coordinator hears the same of a kill as of an event that exhausts memory: a call that never returned.

**Fix.** None is possible while an event that crashes its process must become a dead letter. Take two histories of one partition. In the first, an event makes its handler allocate until the kernel kills the process, a minute into each call. In the second, the event is sound, its handler waits for a bank that is down, and a supervisor kills the process a minute into each call. Both signals are SIGKILL, so the library and the coordinator see the same messages at the same times. Any rule gives up on both events or on neither, and on neither means that the first stops its partition for ever. A limit on a call's length only moves the minute. The success of other events proves nothing, since only this one may need the bank. Only the handler knows, and it can say so, by a timeout and `Unavailable`. The letter can be replayed.

**Cost.** None.

**Test.** `slow_kills_of_a_hanging_handler_do_not_count_against_its_event`, which is expected to fail.
