# Bug 3511: a handler's own timeout turned an outage into dead letters

**A handler's failure is no attempt if Kore left a call unanswered meanwhile.**

**Who found it.** An independent test of the libraries.

**How it showed.** A handler read a key under a timeout of 1 s, and was cut off from that key's leader. Its sound event became a dead letter. Every library did that, Go's only with a timer other than a context. Go's also had the opposite fault: a handler that had spent its context on something else, and then called Kore, was retried for ever.

**Cause.** A processor recognised an outage only by the handler's error, and a timeout's error says nothing of Kore.

**Fix.** The client counts the calls that start while a handler runs, and their answers. A call that the handler no longer waits for is answered only if its first copy is, within 500 ms. Excusing every unfinished call instead would retry for ever a bad event whose handler fails in the middle of one. The count covers the whole client, because a handler can call from other tasks and threads. It cannot see another client's calls.

**Cost.** A failure waits up to 500 ms for the calls in flight. A dead letter is put off while the client's other calls go unanswered.

**Test.** The conformance cases *a handler's own timeout hides no outage* and *a handler's timeout with no outage counts*.
