# During a move, a full stream took its quota again

**A quota counts a hole by its logged size.**

- **Found by:** an independent test of administration beside running work.
- **How it showed:** A full stream took 94 to 97% of its quota more while its new replicas copied the old events. `kore stream list` showed 795 KiB of 60 MB.
- **Cause:** Both counted only what was on the disk.
- **Fix:** Both add the logged sizes of the holes. That leaves out a stream that was ever compacted, whose logged sizes say nothing of what is left, so such a stream can still pass its quota during a move.
- **Test:** `a_full_stream_stays_full_during_a_move`.
