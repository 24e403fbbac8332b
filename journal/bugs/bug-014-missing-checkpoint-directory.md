# A node spun when its directory of checkpoints was gone

**A new checkpoint file makes the directory again if it is missing.**

A missing file counts as damage, and is written again from memory. With the whole directory gone, that write failed in the same way, at once
and for ever. The node printed 250,000 lines in half a minute, and never trimmed its log.

The test is `checkpoints::a_directory_that_was_deleted_is_made_again`, in `kore-storage`. The fix costs nothing.
