# A retried drop deleted the new table of that name

**A change of the map applies once, however late its retry, or is refused as too old.**

- **Found by:** an independent test of administration beside running work.
- **How it showed:** A caller over gRPC retried a drop after the name was made again, and after 1,100 other changes, which took 4 s. The new table was gone.
- **Cause:** The map kept the tokens of 1,024 changes, and ran any that it had forgotten.
- **Fix:** See [retried changes](../retried-changes.md).
- **Cost:** Each library sends a barrier before a change. The map grows by up to 50 KB if callers give no version.
- **Test:** `a_retry_never_applies_again_however_many_changes_come_between` and `a_late_retry_of_a_drop_spares_the_new_table`.
