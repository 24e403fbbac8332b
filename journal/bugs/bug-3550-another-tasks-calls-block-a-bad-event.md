# Bug 3550: another task's failing calls keep a bad event from its dead letter

**Fixed. The event blocked its partition for as long as those calls failed. Only a handler [makes a dead letter](../only-handlers-make-dead-letters.md) now, and the watch is gone.**

**Who found it.** An attack on the fix of bug 3511.

**How it showed.** Other code appended through the processor's client, 20 times a second, to an unrelated stream that was at its quota. In all five libraries, a bad event still blocked its partition after 40 s, where it took 3 to 4 s with no quota. Python's library from before that fix passed it.

**Cause.** The watch of bug 3511 covers the whole client, and takes a retryable refusal for no answer. So every failure of the handler is excused, even if it never calls Kore.

**Fix.** Before that, one was tried in Python, and not kept. It counted only the calls in the handler's context, which the attempt at [bug 3552](bug-3552-second-client-hides-an-outage.md) told from the others. This bug's test then passed. But an outage made a dead letter of a sound event in two programs that work today:

- The blocking client's handler gave a lookup to a pool of threads, to wait for it under a timeout. That is the conformance case *a handler's own timeout hides no outage*.
- A handler gave a lookup to a worker task, through a queue.

Java's pools and Rust's spawned tasks inherit no context either. No other rule can serve both sides. This bug's test is also a program whose event is sound, and whose handler fails because its worker could not append. The library sees the same calls, refusals and error in both. So to cap the excuses, or to count a refusal of another task's call as an answer, would also make dead letters of sound events. A blocked partition loses nothing, and goes on once the calls succeed.

**Test.** `test_another_tasks_refused_calls_excuse_no_event`, whose handler now declares the letter. A handler that only fails blocks its partition by design, and `kore group describe` shows why. `test_a_timeout_in_a_worker_that_a_handler_waits_for_hides_no_outage` failed with the fix that was tried.
