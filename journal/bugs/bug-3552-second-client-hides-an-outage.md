# Bug 3552: a handler's timeout on a second client hides an outage

**Fixed. A sound event became a dead letter. Only a handler [makes a dead letter](../only-handlers-make-dead-letters.md) now, and the watch is gone.**

**Who found it.** An attack on the fix of bug 3511.

**How it showed.** Python and TypeScript handlers read a key through a second client, under a timeout of 1 s, and were cut off from its leader for 15 s. The event became a dead letter. It did not through the processor's client.

**Cause.** In every library, the watch of bug 3511 belongs to one client.

**Fix.** Before that, one was tried in all five libraries, and undone. The handler's context carried the watch to any client: a task-local in Rust, the `context.Context` in Go, a `ContextVar` in Python, an inheritable thread-local in Java, and an `AsyncLocalStorage` in TypeScript.

- It [let a bad event block its partition](bug-5451-cancelled-call-blocks-a-bad-event.md) on a healthy cluster.
- It was incomplete. In Python and TypeScript, a handler that closed its second client after the timeout still made a dead letter, because `closed` counted as Kore's answer.
- It could not see a pool, a worker or a task that Rust spawns, which have no such context.

To judge a cancelled or closed call by its age might mend the first two. That was not tried.

A watch over all of a process's clients would spread [bug 3550](bug-3550-another-tasks-calls-block-a-bad-event.md) to them, and leave no way around it.

**Test.** `test_a_timeout_on_a_second_client_hides_no_outage`.
