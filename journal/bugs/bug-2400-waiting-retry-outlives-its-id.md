# Bug 2400: a retry that waited outlived its ID, and ran twice

**A retry's copies are dated no later than its first send allows.**

**Who found it.** An independent test of the fix of bug 1111.

**How it showed.** An ID was kept for 30 seconds. Its retry said when it was first sent, and waited at a cut-off node for 38 seconds. Both sends committed.

**Cause.** The age was checked once, on arrival, with a margin of at most half the time to keep. The copies were dated from the retry.

**Fix.** The date is capped at the first send, plus what the time to keep has over 2 minutes. The partition then refuses a copy that could find the ID forgotten, wherever it has waited. Nodes and all five libraries do this. A shorter deadline would not have stopped a copy that was already on its way.

**Cost.** None.

**Test.** `a_retry_that_waits_at_a_cut_off_node_does_not_outlive_its_id`, and the conformance case "a held retry does not outlive its ID".
