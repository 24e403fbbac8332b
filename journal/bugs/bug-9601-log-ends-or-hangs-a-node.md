# Bug 9601: a full log ended every node, and a stalled one hung it

**Log lines pass through a bounded queue to a thread that ignores errors.**

**Found by** an independent test of other systems' faults in the field.

**How it showed.** With standard error on a full volume, the next line ended the node, at every start. With a pipe that nobody read, a node answered no HTTP batch and passed its probes.

**Cause.** `tracing-subscriber` reports a failed write by `eprintln!`, which panics. Each thread wrote its own lines, and blocked.

**Fix.** `server/src/log.rs` queues 1 MiB, and counts what it drops. A panic's report, the `ready` line and the last line before an exit no longer block either. A warning waits 100 ms for its write, once for each stall, so that a kill seldom takes it. `tracing-appender` was rejected by reading: it can be flushed only by dropping its guard, which reports a timeout by printing.

**Test.** The three tests of `cli/tests/cluster/logging.rs`.

**Cost.** A kill can lose the last lines of level INFO.
