# An older base passed for the newest

**`--at` gave an earlier cut than the one that `follow` had reported.**

- **Found by** seed 92004978 of `cargo xtask sim --backups --promotions`.
- **How it showed.** No point was stored for a while. One base seemed to fail, though its manifest arrived, and the next succeeded.
- **Cause.** Bases are ordered by name, and were named by the newest point's date and a random number.
- **Fix.** They are named by the date of the last cut of any kind, which each base raises.
- **Cost.** None.
- **Test.** `the_last_base_is_found_though_no_point_was_stored_since_the_one_before`.
