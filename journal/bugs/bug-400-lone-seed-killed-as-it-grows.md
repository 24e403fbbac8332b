# Bug 400: a lone seed that was killed as it grew started with unsafe flags

**A node counts the members by all that it has replayed, even by what is not known to be committed, before it serves anybody.**

**How it showed.** `a_member_that_could_found_a_cluster_alone_does_not_start` failed once on a busy machine. The first node was killed just after it had admitted a second, and then
started without `--join-only`. It should have [refused](bug-180-all-seeds-emptied.md), since the loss of its disk would found a second cluster. Repeated, it started in 15 of 99 such restarts.

**Cause.** It counted the members in the node's view of the map. The system worker publishes the replayed map only once it has started, and the count did not wait for that. And a commit
index is written only with a later entry, so even the replayed map can lack the last admission.

**Fix.** A first fix counted them again when the node was ready, and it then started in none of 592 restarts. But its ports were open by then. Now the system worker counts them at the end of
the replay, with the rest of the control group's log applied.

**Test.** `a_lone_seed_opens_no_port_if_it_was_killed_as_it_admitted_a_second_member`, in `cli/tests/cluster/joining.rs`, kills the node while the admission is being synced.

**Cost.** None.
