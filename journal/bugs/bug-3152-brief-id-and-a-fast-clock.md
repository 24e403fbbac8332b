# Bug 3152: a library runs a retry again if the ID is brief and the first send's clock was fast

**Open. It needs a chosen ID that is kept for under 20 seconds.**

**Who found it.** An independent test of the rule for an ID's age.

**How it showed.** An ID was kept for 11 s, and its first send was dated 9 s fast. The command's retry, which gave that date, paid again.

**Cause.** `Batch::is_late_retry` allows at most half of the ID's time for a copy's delay and a wrong clock together. A node allows 10 s for the clock. By their code, the other libraries do as Rust's does.

**Fix.** None was tried. Each library should add those 10 s to the age of a date that it was given.

**Test.** `a_library_allows_for_a_fast_clock_though_the_id_is_kept_briefly`, which is expected to fail.
