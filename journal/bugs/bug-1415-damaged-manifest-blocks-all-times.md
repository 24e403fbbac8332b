# One damaged manifest blocked every earlier time

**`--at` failed for times that needed nothing of the damaged base.**

- **Found by** an independent test of backups.
- **How it showed.** One bit of the newest base's manifest flipped.
- **Cause.** The search read the newest first, and stopped at its error.
- **Fix.** It passes over a base that is damaged or lacks an object, with a warning. `verify` with no arguments, and pruning, still stop at one.
- **Cost.** None.
- **Test.** `a_damaged_manifest_is_passed_over_with_a_warning_but_fails_a_plain_verify`.
