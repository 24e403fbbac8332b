# A node replayed another cluster's log

**An empty file in `wal/` names the cluster, and a node refuses to start with another's.**

**How it showed.** One node of three was given the `wal/` of another cluster, as by a restore from the wrong source. It neither stopped nor was repaired. It took the other
cluster's map from the log, and turned its own peers away as strangers. By reading, it also applied that log's entries to its own checkpoints and events, which could outlast the log.

**Cause.** [Bug 7](bug-007-foreign-files.md) tagged checkpoints and event files, and left the log out. The log's maps do name their cluster, but the shards replay their
entries in parallel, so a check of those would come too late.

**Fix.** A node makes `wal/cluster-ID` when it joins or starts, and checks it before recovery changes anything. Earlier releases ignore the file. A log that they wrote has none, and is taken on trust.

**Test.** `history::a_node_refuses_to_start_with_the_log_of_another_cluster`, on real processes.

**Cost.** One more file.
