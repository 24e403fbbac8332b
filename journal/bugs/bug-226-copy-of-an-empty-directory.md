# Bug 226: a copy of an empty directory led an empty log

**An empty node takes a new disk ID if a seed, or the cluster's map, has its ID at another address.**

**How it showed.** An image was made of a machine on which a node had started and waited for its seeds. One node from that image founded a cluster and took a write. A second was started to join it. It became
node 1 too, and answered that the key was absent. Three seeds from the image all became node 1, and their cluster never formed.

**Cause.** A node saves its disk ID before it joins, so that it finds itself in the map after a crash. It took any member with that ID for itself. The check for a running original was made only for a
directory that was a member already.

**Fix.** The node saves a new ID, and starts again in place. That is safe, since a directory with no membership has never voted. The first seed founds nothing while two seeds have one ID.

**Tests.** `copies_of_an_empty_directory_become_nodes_of_their_own`, in `cli/tests/cluster/identity.rs`, and `a_copy_of_an_empty_directory_takes_the_place_of_no_other_node`, in `bootstrap.rs`.

**Cost.** A node that crashes just as it is admitted, and comes back at another address, joins as a new member. The one that was admitted must be removed.
