# Bug 2651: after a late cancel, a retry of a committed batch is aborted

**This is open, and no fix has been tried.**

**Found by.** A review of [the assumptions](../assumptions.md), and then on real processes. It had left their table with no known issue.

**How it shows.** A batch commits, and its chosen ID is forgotten. A cancel rightly gets "too old". A retry that does not say when it was first sent then gets the abort `cancelled`. Only its text says that the batch may have committed.

**Cause.** A cancel stores the same outcome whether or not it was in time.

**A lead.** The outcome could record whether the cancel was known to be in time, and a retry get "too old" otherwise. That needs a new form of the command and of the stored outcome.

**Test.** `a_retry_of_a_committed_batch_is_not_aborted_after_a_late_cancel` is expected to fail.
