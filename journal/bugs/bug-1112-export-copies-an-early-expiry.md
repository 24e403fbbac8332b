# An export can copy an expiry time that is early

**A key that is put after a pause that nobody noticed, and just before a reboot, shows too early an expiry, and no page says so. This is open.**

- **Found by** a review of [what delayed deletions cost](../delayed-deletions.md#what-it-costs).
- **It shows** when all machines are paused with their clocks, a key is put, and the power goes before NTP has stepped them. An import of that row ends it early by the pause.
- **Cause.** After the reboot, "paused, then stamped" reads the same as "stamped, then off". The same holds if only a partition's majority is paused and reboots. Kore then delays the key's deletion, but a copy lacks that delay.
- **Tried.** A prototype marked the pages of every partition with a delayed deletion. It missed the first case, in which the pause counts as a part of a believed stop and nothing is delayed. And after an ordinary staggered reboot of three real nodes with synchronised clocks,
  the export failed on a healthy cluster. That would last until the last older key had expired, and no command ends it.
- **Why it cannot be fixed.** The two runs leave the same disks and clocks, so a page is the same in both. After the ordinary one, Kore promises that expiry times stay, that an import keeps them, and that no operator is needed. So the page must give the logged time, and must not call it doubtful.
- **Fixed apart.** Four libraries hid a page's `expiries_in_doubt`: see [bug 2404](bug-2404-libraries-hide-doubtful-expiries.md).
- **Test.** `a_key_that_is_put_between_a_pause_and_a_power_cut_is_not_scanned_with_an_early_expiry` is expected to fail.

**It was wider than that.** With no reboot, an export after a pause of most machines was early too. That part is [fixed](bug-9407-export-after-a-pause.md).
