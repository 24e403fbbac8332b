# The TypeScript client

**The library speaks the framed transport itself, and follows the asyncio client module for module. Every 64-bit number
is a `bigint`. Its messages are generated by each build, with ts-proto.**

## The problem

A Node service had only HTTP, which has no groups or offset commits, and so no exactly-once consumer.

## Choices

- **A port, and no binding to the Rust client.** A native addon needs a build for each platform, and Kore publishes none.
  The asyncio client already has the shape of one event loop. No binding was built or timed.
- **Generated messages are not stored.** Go's and Python's can go stale. The compiler comes from npm, so a build needs
  nothing more.
- **Nothing is rounded or coerced.** A `number` past 2⁵³, a fraction, or half of a surrogate pair throws where it is
  passed. A batch copies its bytes, because Node programs reuse buffers.
- **A promise cannot be cancelled,** so polls and commits take an `AbortSignal`. A commit that is aborted after it was sent is
  an unknown outcome with its ID. A consumer refuses a call that overlaps another, which catches a forgotten `await`.
- **A handler must return a batch.** Python takes `None` for no effects. In JavaScript, an arrow function with braces and
  no `return` is a common slip, and it would commit offsets without their effects. It stops the processor instead.
- **A crash is an uncaught exception.** The library watches `uncaughtExceptionMonitor`, so that an event is not blamed
  while an error reporter keeps a dying process alive.

## What failed

The first run of the conformance suite found a pause of 6,037 ms, in the client with one call at a time. Sending a call did not wake
the monitor, which alone times calls out. Every unit test had passed, and so had the busy client, whose monitor never sleeps.

## The figures

The client's CPU time for one update of the main job with four groups, in µs, as the median of three runs. The machine had a
load of hundreds on 32 cores, and the nodes were not release builds, so rates meant nothing and these are rough.

| events | workers | Go | Python | TypeScript, at first | with one writer for all calls |
|---|--:|--:|--:|--:|--:|
| 300 bytes | 64 | 205 | 325 | 248 | 220 |
| 60,000 bytes | 16 | 900 | 1,866 | 2,973 | 2,378 |

With small events, the profile's largest entry outside Node itself was the growing of a new Protobuf writer for each message, at 6.5%.

Large events are still the worst gap. Their runs lasted a second, so they count some compilation too. Garbage collection takes 15% of that
profile. Node allocates a buffer for each read of a socket, and a frame that spans reads is copied into another. Reading into one
buffer with `onread` was not tried.

## Attempts to break it

Sixteen writers, two processors and two plain consumers ran through kills of each node and of all three, a paused node, a blocked event loop, and signals that
aborted polls and commits at random. Of 17,974 committed batches none was lost or doubled, in the stream or in either group's output, and all 2,598 unknown outcomes were settled rightly.

One fault showed. A handler's records were copies, but their bytes were not. So one that decrypted in place and then failed got the changed bytes in its next
call, and they went into the dead letter. Go and Java had the same fault. All three now copy the bytes for each call, at a cost that was not measured.
