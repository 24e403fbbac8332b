# Bug 1309: a handler's request ID made a dead letter

**A processor stops if its handler's batch has a request ID.**

**Who found it.** An independent test of the libraries under faults.

**How it showed.** After a pause of 13 seconds, a healthy payment became a dead letter, as `id_reused`.

**Cause.** The fenced attempt used up the ID, and each retry had other offsets.

**Fix.** Rust, Go and Java refuse such a batch. Dropping the ID silently would have paid twice where a program relied on it.

**Cost.** A handler that sets an ID must use a condition on a key instead.

**Test.** The conformance case "a handler's request ID makes no dead letter".
