# Dead letters expired if their stream was created again under a running processor

**A processor checks the retention of its dead letters before each letter.**

**Who found it.** An independent test of the clients and connectors.

**How it showed.** An operator dropped `payments.dead` and created it again. The next letter went to a stream that keeps events for seven days.

**Cause.** The check ran only at the join, and a letter names its stream by name.

**Fix.** All five libraries repeat it. If it fails, the event waits and is retried.

**Cost.** One more request for each dead letter, in four libraries to the control group. It was not timed.

**Test.** "letters are kept in a new stream", in `crates/testing/sdk/src/conformance/verdicts.rs`, on every library.
