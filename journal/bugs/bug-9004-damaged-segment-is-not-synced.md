# A damaged segment was never synced again

**A checkpoint syncs every segment that has unsynced events, damaged or not.**

- **Found by:** an independent test at peak load, with `sync_file_range` doing nothing.
- **How it showed:** One bit flipped in a lone node's open segment. After a checkpoint and a power cut, about 200 sound events were gone.
- **Cause:** A sync visited only the intact segments, and the log was then trimmed.
- **Fix:** It visits the quarantined ones too, and syncs each again after writing its index. The first fix left that out, and the test and the script still failed: without the index, recovery stops at the damage.
- **Test:** `a_sync_saves_the_sound_events_of_a_damaged_segment`.
