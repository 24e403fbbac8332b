# The consensus library

**Decision.** Kore uses TiKV's `raft` 0.7, because it does no IO and a group costs little.

## The problem

A node hosts hundreds of Raft groups, and the same code must run under a deterministic simulator.
So the library must do no IO, own no threads and read no clock, and a group must cost little.

## Options

| option | for | against |
|---|---|---|
| `raft` 0.7 (TiKV's) | a pure state machine; years in production with many groups to a node | its last release is old, and lacks later fixes |
| `openraft` | maintained; a friendlier interface | async tasks and timers for each group, which a simulator would have to replace |
| our own | could fit the shared log and old disks exactly | consensus is not Kore's idea, and its bugs are the costliest |

Short trials made before this code existed put `raft` at 3 to 10 µs of CPU for an entry on three
replicas, against 34 to 100 µs for `openraft` 0.10. We did not repeat them. We chose `raft`.

## What it took

All of this is in `crates/core/node/src/replica`. It comes from those trials and from reading the
library's source.

- **It draws election timeouts from the thread's generator.** We set our own before each tick.
- **It trusts an acknowledgement for ever.** A follower that comes back with an old disk is
  never sent what it lost, and a heartbeat's commit index makes it panic, or worse, commit a stale
  tail. The follower now believes that index only as far as it holds entries of the leader's own
  term, and the leader forgets what a follower acknowledged when told otherwise.
- **It forwards proposals.** Our wire format cannot express one.
- **Its protobuf parser has an advisory.** Messages and roster changes have our own encoding, so
  no byte from a network or a disk reaches that parser.
- **A late rejection can leave it probing below what has matched.** We mend the index after each
  step.
- **It scans all unapplied entries before an election.** We apply at once and keep those entries
  in memory, so the scan is short.
- **It drops a read's quorum check until the leader has committed in its term.** A leader takes no
  work until then. Reads have since got a check of our own, the roll call of [rounds.md](rounds.md).
- **It asserts that a new leader's log is all on disk.** A replica with a write in flight does not
  stand.
