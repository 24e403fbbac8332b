# Python's processor ended in silence when its handler met a cancelled future

**Only the cancellation of the processor's own task stops it.**

**Who found it.** An independent test of the libraries.

**How it showed.** The blocking `process` returned with no error, and its events waited. With asyncio, its task ended as if the application had cancelled it.

**Cause.** `asyncio.wrap_future` turns `concurrent.futures.CancelledError` into asyncio's own, which the processor took for a stop.

**Fix.** The blocking client hands an exception over as a value. The processor retries a `CancelledError` unless its own task is being cancelled.

**Test.** "a handler's cancelled task is retried", in `crates/testing/sdk/src/conformance/verdicts.rs`, on every library.
