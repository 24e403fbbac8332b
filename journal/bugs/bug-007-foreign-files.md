# Another cluster's checkpoint was served

**The number of each checkpoint file and event file carries a tag of its cluster, and a node refuses to start with another's.**

One node was given another cluster's checkpoint file. The status was healthy, and a get returned the other cluster's value. Nothing in
a checkpoint or an event file said whose it was.

Each of those files already has a number, which its checksums cover. Its high 27 bits are now taken from the cluster's ID. An event file has
the number in its name, so startup still opens no closed segment, and an empty `floor` file is covered too. The node stops with the file's
name and deletes no such checkpoint or closed segment, because it may be somebody's only copy.

The layout is unchanged, and earlier releases read the new files. Files that they wrote have the tag 0, and are accepted until they are rewritten or expire.

The test is `history::a_node_refuses_to_start_with_a_file_of_another_cluster`, on real processes. The only cost is longer file names.
