# A scrape of the metrics passed the memory limit

**Measuring the lag of a few wide groups took about 200 MiB that nothing counted.**

- **Found by:** an independent test of the fixes to groups' memory.
- **How it showed:** With 30 groups of 32,768 partitions and names of 249 bytes, one scrape took a node from 364 to 569 MiB, under a limit of 512.
- **Cause:** Each group's offsets were read in one batch, four at a time, and up to 256 descriptions waited behind them.
- **Fix:** Eight groups are measured at a time, in pages of 512 offsets. An offset is kept without its stream's name.
- **Cost:** A wide group takes more batches, so its offsets are not all from one moment.
- **Test:** `a_scrape_of_wide_groups_takes_little_memory`.
