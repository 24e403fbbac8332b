# Bug 144: a replica that was far behind at a new epoch discarded a correct copy

**A term history folds its old terms into one that stands for them all, and a checkpoint carries the history.**

**How it showed.** A replica was away during `trust-disk` or `recover`, and had missed about 64 elections. Or the trusted log was
cut behind its checkpoint. The replica discarded its copy, with old events that only it had.

**Cause.** The leader's history no longer had the term of that replica's last entry, so the replica took itself to have diverged.
A log that started again from its checkpoint, in `recover`, had no earlier term at all.

**Fix.** When an entry commits in its own term, the log has all that its epoch has committed in earlier terms. Only then are old
terms removed, and the last of them stays with index 0, which says so. The uncommitted end of a trusted log is never folded, because
another replica may have committed other entries in its place. From cluster version 3, a checkpoint holds the history, and a log
that skips to its checkpoint takes it from there.

A folded term stands for what its own epoch committed. It cannot tell that from an entry of that term which only the leader of a
lost epoch committed, to a replica that then never got that leader's first entry. That takes two trusted histories, over 60
elections between their disks, and an append that ends at that very entry.

**Test.** `a_replica_that_missed_many_elections_before_an_epoch_keeps_its_events` and
`a_replica_keeps_its_events_though_the_trusted_log_was_cut_behind_its_checkpoint`, in `sim/tests/sim/trust_disk_events.rs`. Both fail without
the fix. `the_trusted_node_can_restart_while_the_others_start_over` needs a copy that cannot be verified, so it now runs at cluster
version 2.

**Cost.** A history has up to 64 terms for each epoch, where it had 64 in all. A checkpoint is longer by a few hundred bytes.

**Review.** The first test passed without folding, because its replica's last term was the log's first, which is always kept. It now fails without it.
