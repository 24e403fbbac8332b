# An independent review of restarts, recovery and escrow

**Result.** The review found a damaged node that deleted its own data, escrow adds that ignored a TTL, a
follower that stopped on a false alarm, and a group that stayed short of replicas. Many seeds then found two
more faults in recovery. All are fixed.

It covered [clean stops](../clean-stop.md), `trust-disk`, [recovery](../lost-majority.md), the changes for
[large clusters](../thousand.md), and escrow adds. The reviewer wrote none of those, but did write the fixes.
Each fix has a test that fails without it.

## What was wrong

**One flipped bit could delete all of a node's partitions** (seed 421 at `ee3fa1b`). Replay stops at the damage.
If that came before the last map, the node fell back on the map with which it had joined. It then discarded every
partition that it had gained since, with its checkpoint and its events. Peers usually made that good. But after the
loss of a majority, it was the last copy.

Starting from a map that was salvaged from beyond the damage is not enough, since the only map may be what is
damaged. So a node whose log is damaged, or has no map, also keeps the partitions that its map does not give it.
It discards them once a peer that is past probation has no newer map, or its own replica of the control group is
past probation. Until then it does not count as repaired, and does not trim its log.

The simulator caught this by luck, since its last phase required only that replicas agree. It now also requires
the events that an undamaged survivor had.

**An escrow add drew on an expired counter** (by reading). It was missing from the list of parts that
[expire their row first](../busy-keys.md), where a wildcard hid it from the compiler. Overlapping adds could keep a
quota alive for ever. The simulator's only counter with a TTL takes no escrow adds.

**A follower stopped on its own assertion** (seed 201152 at `0c2ec4f`). After a pause it took the appends of two
leaders in one iteration, so it never wrote the entries that the second overwrote. It still held their
acknowledgement, and sent it while other entries at those indexes were unsynced. That breaks no promise, since it
is as if the message had been delayed. The assertion stays, and such an acknowledgement is dropped.

**A survivor that lacked old events never got all its replicas back.** The planner grew only complete groups. It
now grows one whose replicas all vote. A replica still leaves only once the others are complete.

## A hundred thousand seeds

They ran just after escrow adds landed, without the fixes above. Twelve failed.

| seeds | cause | fixed in |
|---|---|---|
| 37401 | The damaged node that deleted its data. | the node |
| 5226, 74358 | The assertion on acknowledgements. | the node |
| 3667, 30173, 41534 | The best survivor's log was damaged, and reported the group's first voters. The plan saw a majority of those, and never rebuilt the group. It now asks the best intact log too. | the plan |
| 50597 | A wrong clock had put the map's epoch ahead, so a lost node had a version above the recovered map's. A node that seizes the control group then skips 1,024 epochs. That is a margin, and no proof. | the node |
| 24925, 95464 | A drain retired a node during the last check, which then waited for it to get a map. | the simulator |
| 35556 | A node took itself for reinstated by a map that a power cut had taken from all. The server asks its peers. | the simulator |
| 11134, 28355 | No survivor had all the events, and the simulator required them. Its operator now deletes up to the gap, but only for a partition that lost every whole copy. Seed 37401 still fails with that change alone. | the simulator |

## What held

These were checked by reading, and are only argued.

- Fewer neighbours do not weaken a clean stop, because every node that shares a group is still one.
- An idle connection is reset, so its end is never taken for that of a process. An attestor would refuse anyway,
  as its last heartbeat is ten seconds old.
- A replica ignores a response until it has the responder's map. So an old disk cannot act on a `trust-disk
  --always` that the responder knows to have been turned off.
- An escrow add's vote holds for every subset and order of the pending adds, at the limits of 64 bits too.

## Tests that had been changed

| change | verdict |
|---|---|
| A disk that has moved now starts. | It is the feature. The refusal is still tested for a disk that was replaced or removed. |
| The `-trap` scenarios damage another file. | Stricter. They had damaged a file that was not yet in use. |
| Seed 607: clients are given new maps before the fence. | As strict for the nodes. The client's own return to its seeds is tested only on real processes. |
| Seed 5302: a node that is named as lost stays down. | As strict. It still returns after the recovery. |
| A large cluster settles for 4 s, and not 1 s. | As strict. A former neighbour is answered for 3 s by design, and the bound on peers is the same. |
| The oracle takes a refused escrow add as a limit. | As strict as the promise. |
| The checker took nothing from a refused escrow add. | **Weaker.** It passed a refusal that no order of the adds justified. It now checks the limit. |

## What is left

- Events that no replica has stay a gap. Consumers stop there, and the group cannot finish a move, until
  retention or DeleteRecords passes it. `kore stream gaps` [now names its offsets](../bugs/bug-111-unnamed-gaps.md).
- A log that was silently cut back to an older map made the node discard what it had gained since, and a log in which
  no flush could be read passed for an empty one. Both have since been fixed: see bugs
  [25](../bugs/bug-025-map-goes-back.md) and [19](../bugs/bug-019-lost-log-passes.md).
- Changes to the map name only the version that they follow. If two different maps ever had one version, replaying
  them would keep the difference, where a whole map would end it. That takes a wrongly trusted disk, or two nodes that
  seize the control group within one second. That has [since been fixed](../bugs/bug-142-rival-maps.md).
- The simulator runs recovery and clean stops on at most a dozen nodes, and never on a large cluster.
