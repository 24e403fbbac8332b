# A node misjudged the room on a shared disk, and a deleted ballast

**The tier's mark of 70% counts the file system's free space, and the ballast is measured before each use.**

**Who found it.** A review of the code.

**How it showed.** By reading: uploaded events stayed on a disk that others had filled, and a deleted ballast still counted as room. A full file system got the advice to raise the limit.

**Cause.** The mark used only `--disk-limit`. The size of the ballast was read once.

**Fix.** `usable_disk` and `Ballast::measure`. The command gives other advice for disk than for memory.

**Cost.** One `stat` for each pass of maintenance.

**Test.** `a_node_is_short_of_disk_once_others_have_nearly_filled_its_file_system` and `a_deleted_ballast_is_made_again_and_lends_nothing_meanwhile`.
