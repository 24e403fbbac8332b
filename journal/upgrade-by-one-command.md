# An upgrade is one command, and one short pause

**Each node runs the program that the operator has installed at its own path, within the same process. If the cluster version
rises, all nodes do so together, after they have shortened their logs and read their checkpoints into the page cache. No code lets two
versions work together.**

## The problem

[An upgrade stopped all nodes](upgrades-stop-all-nodes.md), by hand. A trial with 2.5 million keys took 11 s, so calls failed. Each node first spent up to 3.5 s
on transfers of leadership that no peer could take. It then read its checkpoints and up to 2 GiB of log from the device, and verified each twice.
The goal was no failed call and a pause under 2 s, with 3 GB of rows on each node at 30,000 updates a second.

## The options

| question | chosen | not chosen, and only argued |
|---|---|---|
| Who starts the new program? | The node, by `exec`. It keeps its process, so any supervisor works, and its flush record, so no replica waits. | An exit and a restart by systemd add `RestartSec`, and need a supervisor. |
| Which program? | The file at the node's own path, once that has passed `--check`, and only if it has not changed since. | A path or a file in the request would let an admin of the cluster run any code on the machine. |
| Where is the upgrade's state? | Nowhere. The command inspects the nodes before each step. | A record in the control group cannot be read while half the nodes have switched. |
| Who tells the nodes? | The command tells one, and that tells the rest. | A command that tells each could be killed in between, and leave no majority. |
| How is the log shortened? | Its usual size falls to 32 MiB, under a lease of 10 s. The rules for checkpoints and trimming do the rest, and still keep what a backup or a replica needs. | One checkpoint at the stop would add to the pause. |
| How does a test get a later release? | It changes one byte in a copy of the program, which has its cluster version in one place. | A flag would be in every release. A second build takes minutes. |

## Measurements

Three nodes of eight shards and the load shared 32 cores and one disk, in a release build without link-time optimisation. The job was `kore bench orders` with 4.5 million
rows and 2,500 clients, at 30,000 a second. Each node had 3.0 GB of checkpoints. The two builds alternated, three runs each, and both had the command.
The script is `lab/upgrade.sh` in d26df6cc.

| | before the two changes below | after |
|---|---|---|
| failed updates | 0, 0, 0 | 0, 0, 0 |
| the longest pause of a partition's writes, s | not in the measured time, 2.68, 2.52 | 2.75, 2.38, 2.45 |
| the slowest update, s | the same, 3.7, 3.2 | 3.6, 3.0, 3.4 |
| from the switch until the last node is `ready`, s | 2.04, 1.78, 1.70 | 1.72, 1.40, 1.54 |
| opening the event store, on the slowest node, s | 0.42, 0.43, 0.42 | 0.17, 0.12, 0.14 |
| the slowest shard's load in the switch, MB/s | 309, 408, 409 | 385, 433, 414 |
| the same for a node that starts alone, from the page cache | 595, 658, 638 | 761, 724, 782 |
| the same from the device, which eight shards share | 259, 313, 297 | 316, 389, 337 |
| time stolen from all cores in a run of 65 s, s | 239, 73, 51 | 275, 93, 71 |

- **Opening the stream partitions on 16 threads** gains 0.3 s. Each takes a few small reads from the device.
- **Copying each checkpoint block once** loads a fifth faster when a node starts alone, and gains little in the switch. The search for the last whole checkpoint now steps over
  frames, and they are verified as they load. A damaged one repeats that group's load the old way.
- The preparation took 7 to 27 s. It halved the log's files, of which the rest are spares. The page cache doubles the rate of loading.

**No call failed, and the pause misses its goal by half a second.** Of the 2.45 s, the stop and the log's recovery take 0.2, the event store 0.1, the rows 0.9, and the
elections 0.3. The last second passes after the nodes are ready. The guess was that clients back off for up to 0.2 s, reconnect, and spread their backlog over 0.4 s.

While the nodes start, 2,500 clients dial each of them every 0.1 to 0.2 s. So a node that had just raised its version was made to keep their connections waiting, for up to 2 s.
**That gained nothing, and is gone.** The same job ran again on a quieter host, alternately, with 33 s measured:

| | clients disconnected | clients kept waiting |
|---|---|---|
| failed updates | 0, 0, 0 | 0, 0, 0 |
| the slowest update, s | 3.04, 2.66, 2.71 | 3.03, 2.94, 3.00 |
| p99 of the 33 s, s | 2.25, 2.07, 2.00 | 2.14, 1.93, 2.14 |
| from the switch until the last node is `ready`, s | 1.28, 1.22, 1.17 | 1.22, 1.19, 1.32 |
| the slowest shard's load in the switch, MB/s | 528, 529, 526 | 549, 537, 489 |
| time stolen from all cores, s | 28, 2, 1 | 9, 1, 2 |

The benchmark printed the pause of writes in only one run, the second on the left: 2.17 s. The p99s put the others near that, so the goal of 2 s is still missed.
The slow loading of the earlier runs came with stolen time. The second after `ready` is not explained by dialling, and its cause is not known.

## A second reading

- **A node that had switched still waited for its peers' old release,** as one does that restarts early. With one node frozen in the switch, that took the handshake's 3 s more, and calls
  from Python and TypeScript failed. A silent seed would do the same in every upgrade. A peer that missed the order left no majority. The order now passes through `exec`, in the environment, and
  such a node asks nobody.
- **`--check` passed configurations that a start refuses:** an open port without certificates, an address that cannot be bound or advertised, or another data directory. An edit since the last
  start would have stopped every node. The check now makes those tests. A port that another program holds still passes.
- **The old `backup follow` went on after the switch,** and labelled its points with the new version. It stores the map as it has decoded it, so it would have dropped a later release's fields. It now ends with an
  error, and so does `backup create`.
- **A restarted node has no site lease,** and the renewals came every 2 s. In one small run each, the slowest update took 1.7 s with a standby and 1.0 s without. A standby now tries again after 0.2 s while a node does not answer.
  That left the small run at 1.8 s, as its wait ends at the next regular renewal. It should keep the 2 s from adding to a longer pause, which was not measured.
- The Go, Java, TypeScript and both Python libraries ran the main job through a switch, and no call failed. Nor did any of 34 Kafka transactions, one of them open across the switch.
  `cargo xtask sim --upgrades` puts the preparation and a common restart in random seeds.
- With a node frozen in the switch, 28 runs of those libraries followed the first fix, on a machine with four to eight runnable threads for each core. Calls failed in three: once after a pause of 4.4 s,
  and twice as `busy`, probably from the overload gate. In one more, the thawed node ended, and its log was lost. The likely cause is a check whose caller had hung up, for whose child the switch did not
  wait. A check now outlives its caller. That is argued, and the failure did not show again.
- The new reader of checkpoints was only argued through: every frame that it loads is verified, the chosen files are a chain from their start, and any failure repeats the old search.
- A file that is replaced between the order and the `exec` is run unchecked. That is a moment in a switch, and a few seconds in a restart in turn. A supervisor would run it too.

## Not built

- Loading beside the old process would take the 0.9 s out of the pause, for twice the memory. It is the only step that would keep the pause from growing with the rows.
- The log is still read twice, the second time from the page cache. Its spare segments are read too, to look for damage.
- A shard loads its own groups, so a start uses as many cores as the node has shards. By default that is seven eighths of them, up to 16.

## Wrong guesses

- *Loading is slow because it verifies twice.* A shard already loaded 600 MB a second from the page cache. The device was the limit.
- *The pause ends when the nodes are ready.* The first estimate said 1.3 s. It now counts the clients' return.
- *`exec` frees the directory's lock.* Not while the node is starting a `--check`, which shares the lock until its own `exec`. A test met that once, and the new program ended with "in use".
  The node now waits for the check.
- *A repeated command can connect first, like any other.* After a kill in the switch, every node may be starting. The tests of kills found that.
