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

## What testing found

- The simulator found a point that was cut just before the first base and stored just after it. It was reported as restorable, and was not.
- One lost request failed a base if `--stall-timeout` was under the ten seconds that a read may take, because the wait for it counted as the stall.
