# Bug 3513: Java's timed wait for a commit forgot its first send

**A timed or interrupted `get`, and a value of the application's own, leave the ID with its first send.**

**Who found it.** An attack on the fix of bug 3501.

**How it showed.** After `commitAsync(..).get(timeout)` had timed out, the chosen ID had no first send. So a retry after its time to keep would run again.

**Cause.** Only `cancel` and `completeExceptionally` told the call that its caller had stopped waiting.

**Fix.** `get` and `complete` do too. The library still cannot see a timeout on a future that is derived from its own.

**Cost.** After a timed-out `get`, the same ID object gets `TOO_OLD` past its time to keep, even if a later `get` had the receipt.

**Test.** `CallTest.everyWayToStopWaitingLeavesTheIdWithItsFirstSend`.
