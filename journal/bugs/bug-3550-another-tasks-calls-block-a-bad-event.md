# Bug 3550: another task's failing calls keep a bad event from its dead letter

**Open. The event blocks its partition for as long as those calls fail.**

**Who found it.** An attack on the fix of bug 3511.

**How it showed.** Other code appended through the processor's client, 20 times a second, to an unrelated stream that was at its quota. In all five libraries, a bad event still blocked its partition after 40 s, where it took 3 to 4 s with no quota. Python's library from before that fix passed it.

**Cause.** The watch of bug 3511 covers the whole client, and takes a retryable refusal for no answer. So every failure of the handler is excused, even if it never calls Kore.

**Fix.** None was written. A cure must tell the handler's calls from the others, also on threads that it starts. To cap the excuses, or to count refusals as answers, would make dead letters of sound events again.

**Test.** `test_another_tasks_refused_calls_excuse_no_event` is expected to fail.
