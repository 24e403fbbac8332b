# Some groups never had a lag metric

**A node with many groups left the same ones out of every scrape, so no alert on their lag could fire.**

- **Found by:** an independent test of the fixes to groups' memory.
- **How it showed:** Of 1,500 groups with 512 partitions each, 591 showed in eight scrapes of three nodes on a busy machine. Of 30 groups with 32,768 partitions, none did in one.
- **Cause:** Each measurement began with the first group, and dropped whatever had not answered after 750 ms.
- **Fix:** Groups take turns. One that has begun is measured to its end, and those that wait keep their last figures.
- **Cost:** Such a figure is as old as its group's last turn. A scrape takes longer while it finishes a wide group.
- **Test:** `groups_that_one_scrape_has_no_time_for_get_their_lag_from_later_ones`.
