# Bug 3152: a library ran a retry again if the ID was brief and the first send's clock was fast

**The libraries and the command allow 10 seconds for the clock of a first send, as a node does.**

**Who found it.** An independent test of the rule for an ID's age.

**How it showed.** An ID was kept for 11 s, and its first send was dated 9 s fast. The command's retry, which gave that date, paid again.

**Cause.** A library allowed at most half of the ID's time for a copy's delay and a wrong clock together. It also dated a retry's copies by the first send as given, so a delayed copy could outlive a longer ID.

**Fix.** A retry is late in its ID's last 10 s, and the bound on its copies' dates is 10 s earlier. That holds for a time that the library noted itself too, as it already did for cancellations, so there is one rule.

**Cost.** A retry under an ID that is kept for 10 s or less is never run. It gets the first outcome, or `too_old`.

**Test.** The conformance cases *a fast clock hides no age* and *a held retry does not outlive its ID*, and the two tests that end in `allows_for_a_fast_clock_though_the_id_is_kept_briefly`. The tests of held retries and of clocks that are set back keep their IDs for 10 s longer, or the margin alone would pass them. So does *a late retry is not run*. The held retry is 15 s old and seems 6 s old, so it fails if a library leaves out either its age or the margin.
