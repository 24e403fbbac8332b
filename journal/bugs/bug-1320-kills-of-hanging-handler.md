# Bug 1320: slow kills of a hanging handler make a dead letter

**Open. An event becomes a dead letter if its handler hangs on it through several kills in a row.**

**Who found it.** A review of the documented limits.

**How it showed.** See [bug 278](bug-278-frequent-kills.md). The last kill must come over 10 seconds after its process started.

**Cause.** The coordinator hears the same of a kill as of an event that exhausts memory: a call that never returned.

**Fix.** None. A rule that spares these calls also spares those that an event ends slowly, and that event would then stop its partition for ever. The letter can be replayed.

**Cost.** None.

**Test.** `slow_kills_of_a_hanging_handler_do_not_count_against_its_event`, which is expected to fail.
