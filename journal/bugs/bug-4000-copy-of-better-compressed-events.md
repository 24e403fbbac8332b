# After an upgrade, a copy of very well compressed events counts too much

**Open. It is what the fix of [bug 3350](bug-3350-unpacked-copy-leads-after-an-upgrade.md) leaves.**

- **Found by** that fix.
- **How it shows.** A producer compressed better than Kore does, and release 0.2.0 moved a replica. That replica leads first after the upgrade. `--retention-bytes` then deletes events that would fit as first stored.
- **Cause.** The copy does not show what its events first took.
- **What was tried.** Counting them as Kore compresses them closes only that part of the difference. Asking the other replicas for their sizes was not built.
- **Test.** `events_that_their_producer_compressed_best_stay_though_a_copy_leads_after_the_upgrade` is expected to fail.
