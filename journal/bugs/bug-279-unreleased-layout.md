# Bug 279: a directory of a development build looked damaged

**The identity file ends with a revision. A directory of cluster version 3 that lacks it is refused before anything else is read.**

**How it showed.** A node was started on a directory that commit `7cd24ba7` had written. It stopped with an error of decoding, which reads like damage, and so invites an operator to empty the disk.

**Cause.** `MarkScope` and `TimeBasis` changed their layouts while cluster version 3 was unreleased, and nothing in a directory said which it had. The old `TimeBasis` always fails to decode. By reading, an old
`MarkScope` can decode, with its absent peers taken for groups.

**Fix.** The node says that a development build wrote the directory, that nothing is damaged, and that this build must not be used on it. Directories of versions 1 and 2 are read as before, whoever wrote them.
Earlier releases ignore the revision, so a node can still be rolled back.

The old layouts are not read. Entries of version 3 are also applied differently now, such as in the versions that they give to rows, so a replay could differ from what was acknowledged.

**Test.** `a_directory_with_an_earlier_layout_of_version_3_is_refused_and_one_of_version_2_upgrades`, in `startup/identity.rs`. By hand, on three real nodes: directories of `7cd24ba7` were refused with no byte changed, and
that build then served them again. Those of `b0ff177b` were read, rolled back, and upgraded. A backup of each was restored.

**Cost.** One byte. Data is carried over from such a build only by a backup. By reading, one that holds an old `TimeBasis` fails to restore, with an error of decoding.
