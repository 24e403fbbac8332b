# Bug 1704: a node misjudged the room on a shared disk, and a deleted ballast

**A node has one disk limit: the lesser of `--disk-limit`, and what it uses plus what its file system has free beyond the reserve.**

**Who found it.** A review of the code.

**How it showed.** By reading. On a disk that others had filled, uploaded events stayed, the default quota never began, and the planner saw room that was not there. A deleted ballast still counted as room.
A full file system got the advice to raise the limit.

**Cause.** Four of the five marks used only `--disk-limit`. The size of the ballast was read once.

**Fix.** The gauge reports `usable_disk` as its limit, so the marks at 60, 70, 75 and 85%, the status and the planner all use it. The mark at 95% stays on `--disk-limit`: a node that is both there
and on a full disk cannot catch up to the deletes. `Ballast::measure` runs before each use. The command and the status advise making room first.

**Cost.** One `stat` for each pass of maintenance. A node with a file system of its own is near its limit sooner, by 85% of the reserve.

**Test.** `a_log_keeps_to_the_room_that_its_disk_has` checks the limit that a node reports. There are also `a_node_is_short_of_disk_once_others_have_nearly_filled_its_file_system` and
`a_deleted_ballast_is_made_again_and_lends_nothing_meanwhile`.
