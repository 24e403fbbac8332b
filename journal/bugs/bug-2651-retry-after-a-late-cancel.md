# Bug 2651: after a late cancel, a retry of a committed batch is aborted

**Fixed. A late cancel now stores nothing, and an undated one is refused: see [first-send](../first-send.md).** What follows is the earlier attempt, which held the interface fixed.

**Found by.** A review of [the assumptions](../assumptions.md), and then on real processes. It had left their table with no known issue.

**How it shows.** A batch commits, and its chosen ID is forgotten. A cancel rightly gets "too old". A retry that does not say when it was first sent then gets the abort `cancelled`. Only its text says that the batch may have committed.

**Cause.** A cancel stores the same outcome whether or not it was in time.

**Test.** `a_retry_of_a_committed_batch_is_not_aborted_after_a_late_cancel` is expected to fail.

**What was tried.** In a prototype, the Python library gave an undated retry "too old" in place of `cancelled`. A program cancelled an ID in time, and was told "aborted". Its sender repeated the batch for as long as the outcome was unknown.
Without the prototype it stopped at the abort. With it, the cancellation expired after the ID's 12 s, and the batch committed.

**Why no other fix is better.** The abort is the only answer that makes such a sender stop. "Committed" and "not attempted" may be false, and after "unknown" it goes on until the ID is new again, which is [bug 1111](bug-1111-late-retry-runs-again.md).
An outcome that records whether its cancel was late would confine that to late cancels. But those are the ones whose batch may have committed, so Kore itself would then apply it twice.
