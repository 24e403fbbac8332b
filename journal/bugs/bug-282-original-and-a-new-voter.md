# Bug 282: the original of a clone formed a majority with a new voter

**Every later voter fences the original too. A copy waits for the replicas that are coming, and a new replica saves the epochs that its peers have accepted.**

**How it showed.** A simulated run had two leaders of one partition in one term, and both took writes. One node had been cloned during a move. One of the new voters reached only the clone, and another only the original.

**Cause.** A clone must hear from the voters before it takes part, and each has then fenced the original. But nothing made a learner meet it, nor a replica that the partition was given later. Such a replica became a
voter that still took the original for the latest process.

**Fix.** A replica either responds to the clone, or hears of it from one that has.

- A process whose disk may be a copy needs a response from every replica that is to be a voter, even if it has found the latest leader.
- A response to a replica that has no log lists the holders, with the epoch that the sender has accepted of each. The receiver saves those before the response counts.
- Such a response counts only if it lists the receiver. Otherwise the sender could go on to answer a clone with a map that lacks the new replica.

The responses that end the two probations share a sender. If it answered the clone first, it passes the epoch on. If it answered the new replica first, the clone must get its map, and so waits for that replica. This is
argued, and not model-checked. It needs the clone to know that [its disk may be a copy](bug-132-original-after-its-clone.md).

That left out the replicas that have a log: see bugs [380](bug-380-old-disk-forgets-a-clone.md) and [381](bug-381-kept-replica-misses-a-clone.md). The fix of [bug 420](bug-420-passed-over-and-kept.md)
has replaced the first rule and the third.

To pass every epoch on to every node was not built. Each restart would then make all nodes write to their disks.

**Tests.** In `sim/tests/sim/identity.rs`: `a_learner_that_a_clone_has_not_met_forms_no_majority_with_its_original`, `a_later_replica_forms_no_majority_with_the_original_of_a_clone` and
`a_replica_that_a_clones_map_did_not_name_forms_no_majority_with_its_original`. On real processes, `a_new_replica_saves_the_epoch_of_a_holder_that_it_has_not_met`.

**Cost.** A field in `RecoveryResponse`. A new replica may need one more request, which is a tenth of a second.
