# Continuous backup

**A continuous backup stores the Raft groups' committed entries, which replicas keep in memory for a few seconds. A cut every two seconds marks a restore point in every log. A restore
loads an hourly base, and applies the entries up to one point.**

## The problem

A restore lacked everything since the last backup. The only alternative was one cluster across two sites, where every commit waits for the other site.

## Options

None but the last was built, so the comparison is argued.

| option | what a cut costs the nodes | what else |
|---|---|---|
| An incremental backup every few seconds | Every replica checkpoints, encodes its unsaved rows on its shard, and hashes its whole file. | A rewritten file is copied whole. Each cut has an object for every stream partition, and a manifest of all history. |
| Change streams, read by a client | An event for every write. | It lacks request IDs and groups' offsets, and has no cut. |
| Read the entries from the WAL | Disk reads. | A slow store would pin the WAL, which is bounded so that a node never fills its disk. |
| A Raft learner at the other site | A distant follower in every group. | Each log is copied on its own, so it still needs cuts. There is no history to go back to. |
| **Keep entries in memory until they are stored** | One entry in each group, and a pause of one round trip. Each entry is copied once more. | A restore replays. If every replica of a group loses its entries, a new base is needed. |

Replay needs old entries to apply as they did, which an upgrade needs anyway.

## The cut

It has [the same two rounds](backup.md) as any backup's. Its entry holds a random ID, and the ID of the last point that is stored. So the log itself tells every replica what to keep,
and entries are asked for by those two IDs. A term and an index would not do: after every disk is put back, other entries can have the same. A restore checks that each
group's last entry holds the point's ID, so a stored cut that is wrong is refused, though every checksum be valid.

Two cuts are in the same order in every group, because each is one instant. So a base needs no tie to the points: it is an ordinary backup, taken while they go on.
That matters because a base takes minutes, and no node could keep the entries for so long.

## The standby

A standby is a restore that keeps its states in memory, and applies each new point. It is no running cluster, so nodes need no new role, and the sites share only the store.

A planned switch needs the old cluster to stop at a known position. A flag in the map would reach each leader at its own time, and one with a stale map could commit after the last cut.
So the restore point itself raises the fence, in the replicated state, and no later Decide commits. The standby takes over one point later, so that a batch
which was in flight has the offsets that its client was told.

The map is fenced too, by an entry of the control log, before the first fenced point is taken. A check at each node's API would not do: a node with a stale view could
pass on a change after the last point had read the map.

## A lost site that returns

**A cluster that has a standby takes no write after a restart, until its backup has read the store.** The options were compared by argument.

| option | covers | costs |
|---|---|---|
| Fence once the backup reaches the store, as at first | nothing until then | nothing |
| A lease that the backup renews | a restart, and a site that is only cut off | Every outage of the store or the backup stops the first site. |
| Each process waits for the backup | a restart | One node's restart stops its groups while the backup is down. |
| Wait after a stop that cluster time has noticed | a reboot, but no restart of processes | |
| **Each process waits for the backup, or for a majority of the control group that has passed** | any restart of a majority | After one, writes need the backup and the store, or `kore standby forget`. |

A site that is cut off cannot tell that from an outage of the store, so it goes on until the backup reaches the store again.

## Restarts

A standby's file must have no end before the promotion (see below), so nothing in it was durable, and a restart copied everything. Writing real ends would make the promotion rewrite
every row. A second file with the end would have to change together with the first. So the end goes into the same file, as notes that a node's loader skips.

A replica's entries were lost with its process. Replay passes over them anyway, even those that a checkpoint covers, so it now keeps them. The log is still trimmed without regard to a backup.

## A reader's pauses

`read:backup` could pause writes for half of the time. Its pauses now get 1%. The leader counts them, because at the API a Resume could overtake its Pause and be refunded for nothing.
A leader with no ration left refuses the probe too. Otherwise groups would spend their rations at different times, and no cut would find all of them paused.

## What testing found

- The simulator found a point that was cut just before the first base and stored just after it. It was reported as restorable, and was not.
- One lost request failed a base if `--stall-timeout` was under the ten seconds that a read may take, because the wait for it counted as the stall.
- A batch that was in flight at the fence was tried again until its deadline. Its coordinator now refuses it at once.
- Replay stored only one kind of change, so it dropped the events of bundles when those were added. It now names every kind.
- A standby first wrote a whole checkpoint every few seconds. In the simulator, a node that lost its disk after the promotion fetched such a file, stopped at a checkpoint
  of the old cluster's log, and never caught up. The file now has one checkpoint, which the promotion ends.
- A standby cleared the fence when it loaded a state, as a restore does. One that started at the first fenced point then committed at home the Decides that the old cluster had refused.
  Its state now stays a replica's until the promotion.
- A fence named one promotion. A second that was cancelled left the first's up for good, and another standby's could replace it. There is now one for each location.
- `read:backup` could raise a fence, or extend a pause for ever. A follower without `admin:backup` now goes on and warns, because its points matter most in a disaster.
- Two followers could store two series, and `latest` chose that of the newest base, alive or not. The newest follower now ends the other.
- In one of 2,000 simulated switches, a healthy cluster had one point in two minutes. The follower avoided a leader that had missed a request, and its quick retries met the next loss.
- Nothing was found in a secured cluster with a tier, compacted streams, ordered tables, quotas, TTLs, users and names that were made again, taken through a switch, the way back and a regrouping.
- If Resolves were lost across both fenced points, the standby could give a batch other offsets than its client was later told. The final point now waits until every batch has its offsets.
- A fenced cluster still expired rows, so a timer fired at both sites.

## Measurements

Three nodes, the generator and the backup shared 16 cores of a busy machine, with every file in memory. A one-node standby ran on the other cores, with no delay between the sites.
Each run measured 8 s of the main job, and runs with and without the backup took turns. The second rate was run on a later build.

| updates a second | p99 without, ms | p99 with, ms | longest pause of a cut, ms | standby's worst lag, s |
|---|---|---|---|---|
| 65,000 | 83, 300, 35 | 106, 97, 77 | 19, 19, 17 | 4.3, 5.8, 4.7 |
| 30,000 | 19, 16, 14 | 30, 14, 18 | 4, 11, 5 | 3.0, 3.0, 2.7 |

So it is not shown that a backup keeps the job within 20 ms: four of six pairs were worse with one. An update takes about 1.4 kB of entries, which are read in a burst after each cut.
Spreading those reads is the next thing to try.

An idle one-node standby with 10.2 GB of rows, also in memory, was promoted in 2.9 s, and had committed a put 14.8 s after the command began. That was one run.
