# Bug 3551: Java ran a retry again after a derived future had timed out

**A chosen ID keeps its first send until `get` or `join` on the commit's own future has given the outcome.**

**Who found it.** An attack on the fix of bug 3513.

**How it showed.** A commit's future went through `thenApply` or `allOf`, and that timed out. A retry with the same ID object, after the ID's time, paid again.

**Cause.** The receipt still arrived, and erased the first send, although the caller never saw it.

**Fix.** The library cannot see a derived future's timeout, so only a wait on its own future erases the first send.

**Cost.** An ID object whose outcome went only to callbacks gets `TOO_OLD` if it is used again after its time.

**Test.** `CallTest.aReceiptThatOnlyADerivedFutureGetsLeavesTheIdWithItsFirstSend`.
