# A condition in SQL's words made an export empty

**In the text of a filter, a path has no second word that begins with a slash.**

**Who found it.** An independent test of streams, scans and timers.

**How it showed.** `--where '/refund is null and /amount > 0'` exported nothing, and exited with 0.

**Cause.** All before the first symbol of a comparison was taken for one path, which no row had.

**Fix.** Such a path is refused, whatever word joins the two, in the command and over HTTP.

**Cost.** A member whose name ends in a space, and has members of its own, can be named only through a library.

**Test.** `an_export_refuses_a_condition_in_words_wherever_it_stands`, in `crates/tools/cli/tests/cluster/exports.rs`.
