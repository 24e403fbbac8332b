# Bug 27: a lone voter wrote two entries with one term and index

**A leader changes the membership only once an entry of its term has committed.**

**How it showed.** A lone voter was killed just after it had elected itself, during a move. Its successor then panicked at
every start.

**Cause.** It had sent a change of membership in a term that it had not synced, and led that term again after the restart.

**Fix.** Until then it sends only the empty entry that begins the term, which is the same both times.

**Test.** `a_lone_voter_does_not_write_two_entries_with_one_term_and_index`, in `sim/tests/sim/restarts/`.

**Cost.** None.

**Review.** An independent review read every place that proposes an entry. The control group does propose before an entry of its term has committed. But its only voter begins a new
epoch at each start if the cluster has other nodes, so it does not lead one term twice.
