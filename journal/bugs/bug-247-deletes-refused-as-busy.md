# Deletes that freed memory were refused as busy

**What deletes free on their home is set against the outcomes that they store on other partitions.**

**How it showed.** The review of [bug 241](bug-241-receipts-near-the-limit.md) deleted rows one at a time near a memory limit, with IDs that were on another partition. The 821st was refused, and so
would all be for the rest of the ID window.

**Cause.** Those outcomes were counted, and what their batches freed was not. Refused batches were counted too.

**Fix.** The allowance grows by what the home has shrunk by within the window.

**Test.** `deletes_that_free_more_than_they_store_are_never_refused`, in `sim/tests/sim/near_limit.rs`.

**Cost.** None.
