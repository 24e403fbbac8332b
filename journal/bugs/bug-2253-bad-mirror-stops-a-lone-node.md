# A lone node did not start with a bad sector in one copy of its map

**A file that the node does not need never stops it.**

**Found by** an independent test of the fix of [bug 1700](bug-1700-failed-read-deletes-checkpoint.md), which caused it.

**How it showed.** `map.copy` gave `EIO`, and the node said to restore a backup, though `map` was sound.

**Cause.** Any failed read at the start was fatal, unless peers had started.

**Fix.** A mirrored file fails only if no copy is valid. Drafts and spares are deleted unread, and the epochs are read before peers are asked.

**Cost.** None.

**Test.** `a_lone_node_starts_though_it_cannot_read_a_file_that_it_does_not_need`.
