# Bug 3512: a handler's lost snapshot stopped its processor

**It is an outage, so the events are tried again.**

**Who found it.** A lead from an independent test of the libraries.

**How it showed.** A handler's scan got `snapshot_expired`, as it can in a failover. The processor ended with that error.

**Cause.** Every `invalid` that an event cannot cause was taken for a mistake that every event would meet.

**Fix.** All five libraries rewind and back off.

**Cost.** A handler that always outlasts its scan's lease is retried for ever, with warnings.

**Test.** The conformance case *a handler's lost snapshot is an outage*.
