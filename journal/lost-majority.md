# Recovering when a majority is gone for good

**Decision.** `kore cluster recover` has the best survivor of each such group go on as its only voter, in a new
[epoch](trust-disk.md). The ordinary machinery does the rest: it adds replicas, discards those that diverged, and
settles batches. The command keeps no state, and plans again after every step.

## The problem

An independent review of `aa64b0d` wiped two disks of three, and found no way back although the third had every
write. It also flipped one bit in each of two logs. Both were cut at the damage, and the partition waited for
ever, although between them they had every entry.

## Options

These were weighed by argument, and only the last was built.

| option | why not |
|---|---|
| An offline tool that rewrites a data directory, like etcd's `--force-new-cluster`. | It must stop nodes whose other groups are healthy, and be run on every node that has a survivor. It cannot compare survivors. |
| Let the survivor count empty nodes as voters, as `trust-disk` does. | It needs a running node for every lost one, and two empty ones can outvote the one that has the data. |
| The control group directs it, as PD does in TiKV's unsafe recovery. | The control group may be one of the casualties. |
| **The command directs it, from what the nodes report.** | Chosen. The plan is a pure function (`control/src/recovery.rs`), which the simulator runs too. |

## The order of steps

1. **The control group,** because only it can fence. If all its replicas are lost, any node's copy of the map
   will do. That node names itself the group, under a version from a new epoch.
2. **The fence.** The lost nodes are retired and marked as lost. Unlike other retired nodes, they cannot take
   their places back. A partition that had no other replica gets an empty one.
3. **The partitions.** The survivor with the most up-to-date log appends the changes of membership that remove
   the others, and commits its whole log (`node/src/replica/recovery/rebuild.rs`). They are the usual joint-consensus
   entries, so no other code knows about recovery.

An order names the replica's term and the group's placement, and a replica that has a leader ignores it,
unless it is [a leader that cannot commit](bugs/bug-361-leader-ignores-a-recovery.md). So a
late or repeated order does nothing, and the command can be interrupted.

## Two damaged logs

Replay stays a strict prefix, because a log with a hole cannot vote. But the flushes beyond the damage are read
from the files that were set aside, and kept in memory as runs of entries (`replica/recovery/salvage.rs`). By Log Matching,
a run continues any log that has one of its entries. The survivor asks its peers and itself in turn, until nobody
has more. So damage in different flushes loses nothing.

This happens only on the operator's word. Nothing shows that the salvaged log reaches the last acknowledged
entry, since the end of both logs may be missing too.

## Batches

Two-phase commit settles every intent by asking its home, and a home that has no record aborts. So nothing stays
locked, but a batch is torn if the lost tail held its decision or one of its parts. The command lists the intents
and transaction records that involve a rebuilt partition, from just before they are settled. The list errs both
ways: a part that was applied and forgotten looks like one that is missing, and a batch that was finished
everywhere within the lost tail leaves no trace.

## What testing found

- **A deadlock** (simulator, seeds 10, 19, 334 and 654). A control voter on probation waited for a lost node, which
  only the control group could fence. The plan now counts such a voter as unusable.
- **A stale leader** (`damaged-majority`, seed 2). The plan left a led group to its leader. But for some hundred
  milliseconds a leader does not know that its majority is gone, so a quick operator's plan missed a partition.
  A replica that waits no longer counts, and the command fails if groups outside its plan are left.
- **A founder** (simulator, seed 80482). An empty replica takes the group's founders for its voters. So a lone
  founder that was given an empty group elected itself in term 1, and the map was never put back. It now begins
  an epoch.
- The fault suite's `-trap` scenarios looked for the end of the log in a preallocated file, and so damaged
  nothing that mattered. They now hit the last write.

## Not done

- There is no exhaustive model of these rules. They are checked by the simulator and the fault suite.
- Lost nodes that are only cut off go on serving until they meet a survivor. Nothing can fence them from outside.
- A survivor that lacks old events cannot backfill them. Its group [regains its replicas](runs/review-of-recovery.md),
  but counts as incomplete until retention or [`kore stream trim`](bugs/bug-111-unnamed-gaps.md) has passed the gap.
- Salvage is by whole flushes, and holds at most an eighth of the memory limit.
