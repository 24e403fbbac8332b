# Trusting a disk that did forget

**Decision.** A replica that leaves probation on an operator's word moves its group to a new *epoch*:
the high bits of the term become the time in seconds, and the low bits random. From then on a leader sends
its term history with each append, heartbeat and snapshot. That shows the *gaps* where its log passes
from one epoch to the next. A follower whose last commit is not in that history discards its replica and
catches up from nothing (`node/src/replica/recovery/divergence.rs`).

## The problem

`trust-disk` simply ended probation. An independent review used it on a disk that had forgotten, and
found replicas with different events at 1,619 offsets, and crash loops. The scripts in
`sim/tests/sim/trust_disk.rs` showed these causes at `aa64b0d`:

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
   leader can lack a committed entry. The check needs no extra round trip, and the history is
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
- Its leader's heartbeats carry up to 64 terms, at about 12 bytes each. Entries on the fast path carry none.
- A follower discards a sound copy if the leader has forgotten the term of its last commit, or never knew
  it because its own log skipped to a checkpoint.
- If an epoch begins twice, both logs are told apart unless their random terms meet: a few chances in
  500,000. But either may win the next election, and event stores are marked only with the epoch, so a
  hole can be filled from the other log's events.
- If old and new replicas both form majorities, one side's writes are lost when they meet.
- Nothing compares logs in a group that was never trusted, or compares the bytes of entries. If *all* the
  old replicas of a partition that has moved come back on old disks, they need no trust and begin no epoch.

Several of these have since been fixed. A diverged replica keeps the events that both histories share ([210](bugs/bug-210-diverged-replica-drops-shared-events.md)), no sound copy is
discarded ([141](bugs/bug-141-correct-copy-discarded.md), [144](bugs/bug-144-far-behind-at-an-epoch.md)), and no hole is filled from the other log ([44](bugs/bug-044-hole-filled-with-lost-events.md)).

## The cases that were left open at first

At first a leader sent only its gaps. Each case has a script in `sim/tests/sim/trust_disk.rs`.

| Case | With gaps alone | Now |
|---|---|---|
| A follower's last commit lies below the end of the trusted log, in another term (figure 8 of the Raft paper). | It kept its entries, and never caught up. | The leader sends its whole term history, and the follower must find its last commit there. |
| One copy is trusted twice, with the clock behind. | Two logs had the same terms, and differed. | An epoch begins at a random term. |
| The lost entries moved the partition, and both sets form majorities. | We expected lasting divergence, and were wrong. The newest map makes one side discard its replicas. | The same. |
| A lone control voter starts on an old disk. | It gave out versions again, so other nodes ignored its maps. | It begins an epoch at every start, if the cluster has other nodes. |

We weighed a running hash of applied entries, and did not build it. Once no term is used twice, a term
and an index name a whole prefix, as they do in Raft. Comparing them costs nothing for each entry, and
happens *before* the follower acknowledges or installs a snapshot. A hash can be compared only at an index
that both have applied, which a follower that is stuck or skips never reaches. What a hash would add is
divergence from other causes, such as a majority of old disks that nobody noticed.

## Events of overwritten entries

We first truncated a replica's stored events when its state applied the first entry of a new epoch. That was too late. An old
disk can hold entries that the lost history went on to overwrite, and the new epoch's leader commits them. They published
events at offsets where a replica's store still had the lost history's, and the store kept what it had. Replicas then replayed different
events (seeds 1710 and 69477, of 103,500). The store is now truncated before a replica applies anything in a term of a later epoch.

One more of those seeds, 21001, was [bug 37](bugs/bug-037-discarded-replica-returns.md).
