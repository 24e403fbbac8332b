# Bug 1303: a member that joined at the end skipped later events

**The start is turned into offsets before the member joins, and committed before `join` returns.**

**Who found it.** An independent test of the libraries under faults.

**How it showed.** An event that was appended just after `join` was skipped in 104 of 120 tries. In TypeScript, a late answer also moved the group past ten events that it had polled.

**Cause.** The end was read in the background, again for each retry. TypeScript went on with a fetch that had been superseded.

**Fix.** Every fetch uses the offsets from the join, so all commit the same. TypeScript commits nothing for a superseded fetch.

**Cost.** Unless it starts at the oldest event, a join takes up to four more round trips. It fails if a partition with no committed offset is down.

**Test.** The conformance case "the end is fixed when a join returns".
