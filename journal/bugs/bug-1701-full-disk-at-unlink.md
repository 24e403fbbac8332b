# A deletion that found the disk full stopped a node, or spoiled its backups

**An unused checkpoint file that cannot be deleted is left for later.**

**Who found it.** An independent test of the core.

**How it showed.** With `ENOSPC` from `unlink`, a node stopped, or its later backups never ended.

**Cause.** `remove_draft` halted on any error. `save` returned `Full` for a complete checkpoint, so its last slice was appended twice.

**Fix.** Drafts, spares and replaced files stay until the next start or draft. The removal of a replica is retried.

**Cost.** That retry holds up one of the four checkpoint threads.

**Test.** `an_unused_checkpoint_file_that_cannot_be_deleted_fails_nothing`.
