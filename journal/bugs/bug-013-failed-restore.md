# Nodes started from a restore that had failed early

**`kore restore` marks each directory before it reads the backup, and no node takes a new identity in a marked one.**

Only a checkpoint or an event file kept a node from starting in a directory without an identity. A restore that failed before its first
partition left neither. The nodes then founded a new and empty cluster, which was healthy.

The command now first writes the file `unfinished-restore`, and deletes it after the identity. That also covers a wrong name or a missing manifest.
A directory that has only the mark can be restored into again.

`backup::a_damaged_or_incomplete_backup_is_refused` now starts a node after each failure. The cost is that a directory must be emptied
before it can found a cluster, even after a restore that failed at once.
