# A reader of backups could force rewrites without end

**A position that was at no frame of a checkpoint file was taken for damage.**

- **Found by:** an independent test of guards, by reading.
- **How it showed:** After one request with `read:backup`, the node called the file damaged, and wrote it again.
- **Cause:** `Checkpoints::read` trusted the position that a backup's client sent.
- **Fix:** If the first frame is not valid, the file is read from its start, to see whether a frame begins there.
- **Cost:** Real damage in a read's first frame takes one more pass over the file.
- **Test:** `a_reader_of_backups_cannot_make_a_node_take_a_checkpoint_for_damaged`.
