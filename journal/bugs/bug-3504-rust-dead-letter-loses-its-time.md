# Bug 3504: a Rust dead letter lost its event's time

**A letter's creation time is its original's, or else the original's commit time.**

**Who found it.** An independent test of the libraries.

**How it showed.** An event with no creation time of its own got that of its letter, and a replay passed that on.

**Cause.** The other libraries fill in the time as they read a record, and Rust's leaves it out.

**Fix.** The letter fills it in.

**Cost.** None.

**Test.** The conformance case *a dead letter keeps its event's time*.
