# An independent audit of the promises

**Kore has a second fault test, `kore-audit`, which was written from the
documents by somebody who wrote none of Kore.** It shares no workload, fault schedule or checking code with the fault
suite. CI only builds it.

```sh
cargo xtask audit                              # five minutes
cargo xtask audit run --secured --seed 2       # TLS, users and an intruder
cargo xtask audit run --power-cuts --seed 3    # each kill loses what was not synced
```

It has since been [folded into the fault suite](../ci-stages.md#the-second-fault-test). It needs `unshare`, `ip` and `nft`. `cargo xtask audit plant HISTORY` tests the checker.

## The problem

The fault suite and its checker grew up beside the code, so they may share its blind spots. And several things were
new: remote coordinators, gets in one round trip, a leader that applies ahead of its own sync, shared connections
between peers, clean stops while a node is down, `inspect` and `cancel`, change streams, and escrow adds.

## How it works

Five processes with twelve partitions run in their own network namespaces, with a 16 MiB log. Eight Rust clients send
order updates, blind writes, transfers, timers and reads. One batch in five races a copy of itself, a `cancel` or an
`inspect`, and some are sent again minutes later. A raw client sends a third of the eligible batches to every node at
once, naming one or two remote coordinators. It also asks every node, clones included, for rows and terms, and applies
the rule in `call.proto` itself.

Every batch has an event, so the final replay says which committed. The table's change stream gives each key's
versions. The checker first holds both to what was sent and to a final scan, and then holds every answer to them.

## Each promise, and its attack

| promise | what is checked | faults aimed at it |
|---|---|---|
| What was acknowledged or seen is never lost. | Each receipt, read and live delivery is in the final state. | Kills of one, two, three or all nodes; the same as power cuts |
| A replaced disk cannot undo history. | The same. | Empty disks; old ones, also while one replica is behind and the other dead; copies from a clean stop; clones, also across a cut |
| Nothing is invented or damaged. | Each value and event has the bytes that were sent. | all |
| No status without its event, and no event for a rollback. | Committed writes and changes match one to one. Nothing shows of a batch that was aborted, cancelled or not attempted. | Pauses, one-way cuts and reset connections, with two coordinators for one ID |
| Batches and reads are strictly serializable. A version has one successor, and a claim one winner. | Versions, reads, failed conditions and real time form no cycle. | Cuts and pauses that leave a deposed leader within reach of clients |
| A consumer that has an event finds its writes. End offsets are linearizable. | A delivery counts as the end of its batch. An end offset covers every batch of which any part was seen. | the same |
| Offsets have no gaps, replays are identical, and events follow commit order. | Three replicas' replays, two live tails and the receipts agree, timestamps included. | all |
| An ID applies at most once, retries agree, and one ID serves one batch. | All final answers are equal, and at most one is not a replay. | all, with retries on both sides of the ID window |
| `inspect` and `cancel` agree with the batch. | No "no outcome" follows a final answer or a delivery. | all |
| Counters keep their sums and bounds. | Each step of each counter is one add, within that add's bounds. Reads conserve the total. An abort needs a possible cause. | all |
| A change stream folds to its table. A timer fires once and not early, or is cancelled. | The fold equals a scan. | all |
| No commit without a majority. Every call returns by its deadline. | With a second's slack for the deadline. | Two or three nodes dead for three seconds |
| The outage ends with the accident. | The cluster is healthy within 90 s, with no operator, and no node has panicked. After a clean stop, every partition serves while another node is still dead. | New addresses; drains; storms of thirty overlapping faults |
| Nobody gets more than their rights. | A user with one right cannot read, write, or see or cancel another's ID. | all, with `--secured` |

**Not attacked here:** consumer groups, Kafka's consumers, HTTP, restoring a backup, compaction, drops, most clocks being wrong, most disks being full,
overload, a lone seed, `trust-disk` on a disk that forgot, `recover`, adding nodes, how long a failover takes, and Tollgate's scale. The
only table has a change stream. The raw client and the Kafka producer have no TLS, so they are left out of secured runs.

## The requests and faults behind later bugs

The audit passed code in which a hundred bugs were then found. These were added for some of the worst, and each was run against `b0ff177b`,
the last release that had them. Half of the traps now also reboot the machine that gets the old disk.

| bug | what was added | at `b0ff177b` |
|--:|---|---|
| 1 | `raise-retention` cuts a replica off while retention is raised, and then restarts the replicas in turn. | A replica had dropped all 100 events. |
| 2 | `large-batches` sends one partition 33 MB at once, and then empties a replica. | **Not shown,** in one short run. |
| 3 | Single replicas are asked all the time where a partition ends. | Thousands of ends were behind a receipt. |
| 10, 14 | `damage` flips a bit in one of a node's files, and deletes another or all its checkpoints. | **Not shown,** in one short run. |
| 15 | `late-volume-trap` restores a copy from a clean stop, whose successor had passed over a late volume. | A replica never came to have the events that the others had. |
| 18 | `refused-ports-trap` has a replica refused by its peers, and then sets the old-disk trap. | **Not shown,** in two short runs. It uses a firewall, and the bug first showed behind a proxy. |
| 19 | `deleted-log-trap` deletes a node's log while disks are always trusted. | Batches were lost and torn. |
| 33 | `old-disk-from-ahead` restores a disk from a time when its clock was an hour ahead. | The node stopped, and stayed down. |
| 71 | An idempotent Kafka producer gives up on record batches, and uses their sequence numbers again. | Dozens of acknowledged records were lost in each run. |
| 73 | `add-partitions` grows a stream under a tail. | The tail missed the new partitions. |

`trust-sound-disks` also reboots every machine, keeps one away, and trusts the others' disks.
`full-disk` fills one node's file system to the last byte and restarts the node on it, while every partition must serve. `backup` takes a backup under load, and an incremental one while a node is dead.
Only `kore backup verify` judges those, so their contents are not held against the history. Neither fault has been run against `b0ff177b`.

With the fixes, none of these broke a promise: see [the check of every promise](check-of-promises.md#the-repositorys-own-audit).

## Testing the test

The checker names each of 33 errors that are planted in a recorded history. Five bugs were also planted in Kore itself,
for 40 s each:

| bug | result |
|---|---|
| A restarted node skips probation. | Caught, as lost and torn batches. |
| Home admits a remote Decide that it has reported as aborted (rule 13). | Caught, as torn batches. |
| The log is never synced. | The run failed, because a partition never served again. So the checker did not see it. |
| An escrow add may take a pending one past its bound. | **Missed at first**, since that cannot happen if all adds have one floor. Caught now that bounds differ. |
| The Rust client takes a follower's later term for a confirmation. | **Missed.** The client hears of the new leader too soon. The simulator catches it. The raw client was added for the server's half. |

One guess was wrong. A low `--hot-partition-rate` on every node does not force remote coordinators: it turns them off,
since the library picks no hot partition to coordinate. With the raw client, over half of the batches that committed in
a counted run had one.

## Results

No promise was broken in any run, and none was repeated to make it pass. All used debug builds.

| where | commit | faults | calls | batches committed |
|---|---|--:|--:|--:|
| One busy machine, twelve runs while the test grew | up to `36eeca7` | 261 | 2,460,416 | 633,867 |
| The same: plain, secured and with power cuts | `3cd0d9d` | 45 | 515,019 | 137,302 |
| The same three, last | **`83bd1d8`** | 50 | 529,374 | 142,616 |
| Five four-core VMs, 270 s | `e4fb836` | 26 | 2,094,771 | 538,786 |
| The same, 190 s | `3cd0d9d` | 12 | 1,640,528 | 424,347 |

On the VMs, `kore-audit record` ran from a sixth. Their faults were 13 power cuts of all five, 13 of one, and cuts,
pauses and lossy links. Nine of the power cuts came while a disk was throttled, so that a leader could be ahead of its own
sync. Nothing counted how often it was. One machine committed only a few hundred batches a second, and the VMs about 2,000.

Reading the code of remote coordinators, confirmed gets, probation, applying ahead of a sync and escrow found no hole.
It missed one: another review found that an escrow add could draw on an expired counter (`52c8e1a`). No counter here has
a TTL, so the runs could not see that either.
