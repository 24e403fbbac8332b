# Bug 1305: a second loop over a Python tail skipped events

**A tail keeps what a loop has not yielded.**

**Who found it.** An independent test of the libraries under faults.

**How it showed.** Two loops of five events gave offsets 0 to 4 and 20 to 24.

**Cause.** The rest of a poll was local to the generator.

**Fix.** It is in the tail, and the next loop or poll begins with it.

**Cost.** None.

**Test.** `test_a_second_loop_over_a_tail_goes_on_from_the_next_event`.
