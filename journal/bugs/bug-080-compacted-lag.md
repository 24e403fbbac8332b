# Bug 80: three libraries never committed past removed events

**The Go, Java and Python libraries move a member's position to the end of each page that it has delivered.**

**How it showed.** A group that had read all of a compacted stream kept a lag for ever, if the stream ended with a purged
tombstone.

**Cause.** The position came from the last record, and not from the page's `next_offset`.

**Fix.** Once every buffered record has been delivered, the position moves to where the pages end. A processor commits any
offsets that remain after each poll.

**Test.** The conformance case `compacted_end`.

**Cost.** None.

**Review.** An independent review added the same case for each library's processor, and found no fault.
