# Bug 3552: a handler's timeout on a second client hides an outage

**A call in the handler's context counts for the handler, on any client. The bug stays open for a call outside that context.**

**Who found it.** An attack on the fix of bug 3511.

**How it showed.** Python and TypeScript handlers read a key through a second client, under a timeout of 1 s, and were cut off from its leader for 15 s. The event became a dead letter. It did not through the processor's client.

**Cause.** In every library, the watch of bug 3511 belonged to one client.

**Fix.** The handler's context carries the watch: a task-local in Rust, the `context.Context` in Go, a `ContextVar` in Python, an inheritable thread-local in Java, and an `AsyncLocalStorage` in TypeScript. The processor's client still counts all of its calls, for the reason in [bug 3550](bug-3550-another-tasks-calls-block-a-bad-event.md).

A pool, a worker or a task that Rust spawns has no such context, so its calls on a second client look like any other code's. Only a watch over all of a process's clients would see them. That would spread bug 3550 to every client, and leave no way around it.

**Cost.** A bad event's dead letter is put off while its handler's own calls on a second client go unanswered. Node 20 tracks every promise once an `AsyncLocalStorage` is in use, so the library uses it only after the process has made a second client. If a handler makes that client, the rule starts with the handler's next call.

**Test.** The conformance case *a second client hides no outage*, and `test_a_timeout_on_a_second_client_hides_no_outage`. `test_a_timeout_on_a_second_client_in_another_context_hides_no_outage` is expected to fail.
