# Bug 228: a mistake in one cluster stopped another

**An invitation proves a second founding only if its sender has expected a node at that address since before the founding.**

**How it showed.** A new node of an older cluster was given the `--advertise` of a younger cluster's seed. The older cluster's members called that address. The seed exited as
[a second cluster](bug-180-all-seeds-emptied.md), and would not start again.

**Cause.** The proof was that the caller's process was older than the founding. But it had learned of the address only later. And a seed whose clock had gone back before its
founding took any caller for older.

**Fix.** A member says for how long its map has had the address. A seed whose clock shows a time before its founding draws no conclusion until the clock has passed it.

**Tests.** `an_older_cluster_that_lists_a_seeds_address_only_later_stops_nobody`, in `cli/tests/cluster/joining.rs`, and
`a_clock_that_has_gone_back_before_the_founding_proves_nothing`, in `founding.rs`.

**Cost.** A node keeps one time for each member. A clock that has lost less than the cluster's age still makes the founding seem later by that much.
