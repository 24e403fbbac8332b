# Bug 1308: a wrapped outage made dead letters

**A processor looks for an outage in all that an error wraps, and waits through one while it joins.**

**Who found it.** An independent test of the libraries under faults.

**How it showed.** A Java handler's `getAsync(key).join()` timed out five times, and a healthy payment became a dead letter. An outage during the join ended `process`.

**Cause.** Java, Python and TypeScript looked only at the outer error. In all five libraries, the join was outside the loop that retries.

**Fix.** They follow causes and groups of errors, and retry the join. In Rust, a handler's call that is refused for an event's contents now counts against that event, and does not stop the processor.

**Cost.** None.

**Test.** The conformance cases "a wrapped outage is no attempt" and "a processor joins through an outage".
