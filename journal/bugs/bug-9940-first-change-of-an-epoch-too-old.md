# The first change after `trust-disk` was "too old"

**A skip of versions makes no change that causes it too old.**

- **Found by:** an independent test of the fix of [bug 9011](bug-9011-late-retry-of-a-change.md), which caused it. No release has it.
- **How it showed:** In a cluster that had had 1,024 changes, the first `kore stream alter` of a new epoch ended with an unknown outcome at its first send.
- **Cause:** The change's age was counted after the skip to the epoch's term, which passed for a million changes.
- **Fix:** The age is counted before the skip.
- **Cost:** A change that is under way while another makes the skip still ends with an unknown outcome. The map does not record how many changes came before a skip.
- **Test:** `a_new_epoch_makes_no_change_too_old`.
