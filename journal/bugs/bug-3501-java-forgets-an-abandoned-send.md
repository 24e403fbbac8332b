# Bug 3501: Java ran a retry again after an interrupt

**A response that nobody waits for leaves the ID with its first send.**

**Who found it.** An independent test of the libraries.

**How it showed.** A commit under a chosen ID was interrupted, or its future timed out. A retry with the error's ID, after the ID's time, paid again.

**Cause.** The abandoned copy's receipt still arrived, and erased the time of the first send.

**Fix.** A call that has been abandoned settles nothing. The other libraries erase that time only on the caller's own path.

**Cost.** None.

**Test.** `aReceiptThatNobodyWaitsForLeavesTheIdWithItsFirstSend`.
