# Go and Java took a receipt with freed reads for a broken response

**Every library accepts a replay that has no reads.**

After [`kore cluster forget values`](bug-154-chosen-ids-cannot-be-deleted.md), a retry is meant to learn that its batch committed. Go's and Java's libraries require one result for each read, and so
reported an unknown outcome instead, at every retry for as long as the ID was kept.

The test is the conformance suite's case "a retry learns its outcome, though its reads are freed". There is no cost.
