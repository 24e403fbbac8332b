# `init` could found a second cluster on late volumes

**With every seed's volume missing, `init` founded another cluster, and the Compose file ran it at each start. That file now runs it only on request, and a node with a `--cluster-id` refuses it.**

- **Found by** a review of the assumptions. It is the rest of [the bug of late volumes](../member-is-its-disk.md).
- **It showed** only in that review: one claim could commit in both clusters.
- **Cause.** All that a node knew of its cluster was on the volume.
- **Fix.** The ID can be among a node's settings, which are elsewhere. Such a node founds no cluster, joins no other, and does not start on another's directory. Without it, an empty machine is the same as a new one, so `init` stays the operator's word.
- **Cost.** A first start with Compose takes one more command.
- **Tests.** `seeds_that_know_their_clusters_id_found_no_other_while_their_volumes_are_late` and `the_compose_files_nodes_form_a_cluster`.
