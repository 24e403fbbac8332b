# Bug 1301: a seek before the first poll was not committed

**A seek waits for its partition's committed offset.**

**Who found it.** An independent test of the libraries.

**How it showed.** A member joined, sought offset 5 and committed the effects of five events. The next member applied them again.

**Cause.** A partition whose offset had not been fetched got no entry, so the batch had neither an offset nor a fence.

**Fix.** `seek` awaits the fetch, and then sets the entry.

**Cost.** Such a seek needs the coordinator, and fails without it.

**Test.** The conformance case "a commit has a seek before any poll".
