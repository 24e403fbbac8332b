# Trusting a disk that did forget

**Decision.** A replica that leaves probation on an operator's word moves its group to a new *epoch*:
the high bits of the term become the time in seconds. A leader sends, with each append, heartbeat and
snapshot, the *gaps* where its log passes from one epoch to the next. A follower that has committed an
entry in a gap discards its replica and catches up from nothing (`node/src/replica/epoch.rs`).

## The problem

`trust-disk` simply ended probation. An independent review used it on a disk that had forgotten, and
found replicas with different events at 1,619 offsets, and crash loops. The scripts in
`sim/tests/trust_disk.rs` showed these causes at `aa64b0d`:

- The trusted replica voted again in terms that it had forgotten. Two logs then had different entries
  under one term and index, which Raft takes for the same entry.
- Raft acknowledges an append below its commit index without comparing it. So a replica that returned
  with a longer committed log kept it.
- A checkpoint that was ahead of a cut log passed over new entries as already applied.
- Event segments kept lost events, unless a new event happened to be appended at the same offset.
- The control group gave out the map's versions again, so nodes ignored new maps.

## Options

These were weighed by argument, and only the last was built.

1. **Refuse `trust-disk` unless the absent replicas are removed first.** Removal needs the control
   group, which is often one of the groups that wait. It also turns a correct word about a sound
   disk into a full copy of a node.
2. **Add a fixed number to the term.** The same old copy, trusted twice, would use the same terms.
3. **Truncate the returning replica's log,** as Kafka does after an unclean election. Kafka's log is
   its whole state. Ours has been applied to a table and a checkpoint, which cannot be wound back.
4. **Epochs and gaps.** Chosen. Within an epoch Raft holds, so a gap is the only place where a
   leader can lack a committed entry. The check needs no extra round trip, and the list of gaps is
   one byte in a group that was never trusted.

## What else had to follow

- A log that is behind its own checkpoint skips to it, so the most is kept. The checkpoint therefore
  carries the last change of members.
- Events beyond the state are truncated when the state enters a new epoch. A hole is filled only from
  a replica that has got as far (`Effect::EventsEpoch`).
- Row versions and the map's version jump to the term, and table numbers by 10,000. A control leader
  first restores any newer map that it has heard of, as partitions may have moved by it.
- One side of a batch may have lost entries. A participant now acknowledges a Place whose intent is
  gone, and unlocks an intent that is aborted after it was placed, where it stalled or panicked. The
  simulator still fails a run that reaches the second case with no trusted disk.

## Wrong guesses, caught by the simulator

- *"The log's roster will do for the checkpoint."* A checkpoint taken during a joint step made the
  next roster entry panic (1 seed of 1,000).
- *"Deleting the checkpoint is enough."* A power cut brought it back after the record that voided it
  had been trimmed, as far as we could tell from the trace, and replay applied new entries to it
  (1 of 1,500). It is now replaced by an empty one, and synced, before the log starts over.
- *"Only a partition that lost entries needs to be lenient."* A home that loses its Complete sends
  Place again, to a participant that lost nothing and has long settled (1 of 1,500).
- *"A lone replica is always trusted by an operator."* If its log is cut without a trace, it passes
  probation by itself. A leader whose state is ahead of its log now begins an epoch too.

## What it costs, and what it cannot see

- A replica that has diverged fetches the whole partition again, history included.
- In a group that was once trusted, a replica that has lost its checkpoint drops its events too when
  it restores, since it cannot tell which epoch they are of. Terms take eight bytes there.
- An epoch is unique only as far as the clock is: the same old copy, trusted twice with a clock that
  is behind an earlier epoch, uses one twice.
- The trusted disk may end with entries that never committed, in whose place entries of an *earlier* term
  later did (figure 8 of the Raft paper). A follower whose last commit is one of those, at an index below
  the trusted log's end, does not see that it has diverged. At that index or above it does.
- If the lost entries moved the partition, old and new replicas can each form a majority.
- A control group of one voter, on an old disk that shows no damage, gives out versions again.
