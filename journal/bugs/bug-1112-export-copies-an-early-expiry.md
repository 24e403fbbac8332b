# An export can copy an expiry time that is early

**A key that is put after a pause that nobody noticed, and just before a reboot, shows too early an expiry, and no page says so. This is open.**

- **Found by** a review of [what delayed deletions cost](../delayed-deletions.md#what-it-costs).
- **It shows** when all machines are paused with their clocks, a key is put, and the power goes before NTP has stepped them. An import of that row ends it early by the pause.
- **Cause.** After the reboot, "paused, then stamped" reads the same as "stamped, then off".
- **Considered, and not built.** An export could refuse every row whose deletion is delayed. But an ordinary staggered reboot delays all keys, so it would fail until the last of them had expired. It could give the later time, but then the copy would be shown too long after every such reboot.
- **Fixed apart.** Four libraries hid a page's `expiries_in_doubt`: see [bug 2404](bug-2404-libraries-hide-doubtful-expiries.md).
- **Test.** `a_key_that_is_put_between_a_pause_and_a_power_cut_is_not_scanned_with_an_early_expiry` is expected to fail.
