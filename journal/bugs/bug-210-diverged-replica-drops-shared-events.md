# Bug 210: a replica that had diverged destroyed the events that both histories share

**A replica that has diverged keeps its events up to the last entry that its leader has too.**

**How it showed.** By reading, and then in two stories. The trusted replicas lacked old events. The one that had them returned
with a few lost entries, and discarded everything. If it was leaving the group, it kept its events, and nobody could read them
(the rest of [bug 41](bug-041-trust-during-a-move.md)).

**Cause.** A replica knew at which entry the histories part, but not at which offsets.

**Fix.** A partition records its streams' next offsets whenever its log enters an epoch, and keeps the last four such records. A
replica that starts over leaves its events in place if it has applied the entry before the gap, and names the gap in its empty
checkpoint, so a restart changes nothing. When the snapshot comes, it drops the events from the recorded offsets on. It also forgets
its start offsets, which a lost deletion may have raised. A leaving replica gets the records with its leader's history, and does
the same. See `node/src/shard/shared_events.rs`.

It still drops a stream's events if it cannot show that they are the leader's: if the trusted log ended with an entry that it
never committed, if it has compacted them against lost events, if its disk is full, or after more than four epochs.

**Test.** `a_replica_that_has_diverged_keeps_the_events_that_both_histories_share`, in `sim/tests/sim/trust_disk_events.rs`, and
`leaving_replicas_that_have_diverged_still_supply_the_events_that_are_shared`, in `sim/tests/sim/after_recovery.rs`. Both fail without
the fix. The store's part has a test in each of `history.rs` and `compaction.rs`.

**Cost.** A replica that starts over frees the disk of its events only once it has its snapshot. A checkpoint has up to four more
offsets for each stream. The fix needs cluster version 3.

**Review.** The first test passed without the fix: the simulator had filled the holes from the replica that was cut off. That replica is now down,
the test checks that the others lack the events, and it fails without the fix.

## A snapshot from before the gap

**The empty checkpoint also names the terms before the gap. The replica keeps its events up to the snapshot's last entry, or
else its latest epoch start, that those terms include.**

A leader that has yet to commit in the new epoch sends a snapshot with no record of the gap. The replica then dropped all its events.
That cost only a fetch if another replica had them, and those after the snapshot come again with the log. Events before the snapshot
were gone for good if no other replica had them, nor had fetched them in the meantime.

The first fix took a snapshot for shared if it had the term of the entry before the gap. Three ways remained, each shown by a story
in `trust_disk_events.rs`:

| how | fix |
|---|---|
| The trusted disk had a new term's first entry, and had not applied it. So the snapshot was of an earlier term. | The rule above. |
| The replica saved a snapshot that was short of the gap, and restarted while its log still had the record of the divergence. Replay took the checkpoint for the old one. | The checkpoint is emptied before that record, so replay keeps one that has entries. |
| The same, but replay applied the old log to that checkpoint, past the gap and into a later term. The state no longer showed that it had passed the entry before the gap. | Replay notes where each term ended. |

**Rejected.** Comparing epochs in place of terms is unsound, because an epoch can begin twice. Taking the terms from the old log at
the record of the divergence lost the events in 4 of 10 runs: its beginning may be trimmed, and the earlier terms with it.

**Checked.** 288 variants of the story pass, over the size of segments, the lost writes, a lost election and the time of the power
cut. Each ends by writing to the lost events' offsets and comparing the replicas.

## Three more cases, and two rules

**A replica that starts over vouches for exactly the entries that both it and its leader have, and starts over again for any leader that lacks one. Replay applies no entry from before a divergence.**

A reading of the fix above argued three more cases. All were real, and each has a story in `trust_disk_events.rs`.

| how | what happened |
|---|---|
| Replay took an early checkpoint forward with the old log, but not as far as the gap. | The events were dropped. |
| The log had the records of two divergences. | The events were dropped. |
| The operator trusted late copies, then early ones, and then the late ones again. The replica stored the second history's events, and restarted before it had saved that snapshot. | **It kept the second history's events, and served them as the third's.** |

In the third case the empty checkpoint still vouched for the offsets up to the first gap. An empty log cannot diverge, so nothing rewrote that checkpoint before other events took those offsets.
Its last entry now counts as a committed one when the replica looks for a divergence.

The first two came from applying a discarded log to a checkpoint that is newer than it, and then trying to undo that. The checkpoint is emptied before the record of a divergence is written, so it is newer than every such record.
It now names the gap until the state has passed it. Replay defers its entries until the log's end, and a record of a divergence voids them. That replaces the last two fixes in the table above.

A replica now always leaves its events in place until its snapshot comes, even if it may share none.

**Rejected, by argument.** To vouch for the whole old history is unsound, since the store takes new events before the next checkpoint. To void entries by the term in which they were committed fails when the log's beginning has been trimmed.

**Left.** If the checkpoint itself is lost in that time, replay knows only the state's last term, and drops the events unless the gap is in that term.
