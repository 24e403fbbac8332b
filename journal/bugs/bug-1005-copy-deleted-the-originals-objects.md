# A copy of a stopped cluster deleted the original's objects

**Once a disk has run in two places, no node deletes an object until an operator confirms.**

**Found by** an independent test of stored events.

**How it showed.** A copy of the disks dropped a stream. The original started again with none of its 63 objects.

**Cause.** A copy was noticed only by the signs of life of a running original.

**Fix.** Each node records its machine and its directory's inode and birth time in the store. The operator confirms a move by deleting those records.
An image of the very machines cannot be told from a restart. Nor can a copy on the same machine, if the original has only run an earlier release.

**Cost.** After a real move of a disk, the store grows until the operator confirms. Each node lists one small directory up to once a second.

**Test.** `a_copy_of_a_stopped_cluster_deletes_no_object_until_an_operator_confirms`.
