# TypeScript's dead letters rounded a creation time above 2^53

**The decoder keeps such a time exactly, and the dead letter gets that.**

**Who found it.** An independent test of the clients.

**How it showed.** A Kafka producer's timestamp in nanoseconds, 1799999999123456789, ended in 768 after a replay.

**Cause.** The library decoded the time into a `number`, and wrote that back. A large negative time also lost its sign.

**Fix.** A time that is 2^52 or more from the commit time is decoded again as a `bigint`. A record's `createdMs` stays a `number`, the nearest one.

**Cost.** One comparison for each record. It was not timed.

**Test.** "a dead letter keeps all 64 bits of its event's creation time", in `sdk/typescript/test/node.test.ts`.
