# After a set-back and an upgrade, every new dated ID was too old

**What an earlier release has set back is covered only as far as it was set back.**

- **Found by** an independent test of the fixes for retries.
- **It showed** when clocks that were an hour ahead were corrected, and the cluster was upgraded within that hour.
- **Cause.** The [inherited range](../forgotten-ids.md) had no bound on its ends, and its first sends reached into the future.
- **Fix.** It ends at the upgrade's time plus the set-back, which is what the old rule refused. The old rows move forward by at least as much, so their keys bound their ends again. A set-back of over a day is still covered whole.
- **Tests.** `a_set_back_under_an_earlier_release_refuses_no_id_that_is_kept_for_longer`, and `no_id_that_an_earlier_release_has_set_back_runs_again`.
- **Cost.** That of [9921](bug-9921-fast-client-before-the-upgrade-refuses-new-ids.md). [9922](bug-9922-dates-that-an-earlier-release-did-not-record.md) is what remains.
