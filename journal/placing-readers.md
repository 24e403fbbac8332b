# Placing readers by bytes

**A leader deals a busy partition's readers to the replica whose node sends the fewest bytes, and keeps them if that is its own. A node whose link is full gives up one reader at a time.** This follows [consumers-on-a-wide-cluster](consumers-on-a-wide-cluster.md).

## The problem

Readers were redirected by the count of events, and to the followers in turn.

- With 480 events a second of 14 KB, the leader kept all ten readers. It sent 70 MB/s and each follower 5, and 1,783 updates failed with no fault at all (`big-events` in [the fleet's rig](../xtask/fleet/README.md)).
- With one follower dead, the other got all ten. It is then the leader's only partner, so every commit waited in its queue.

## The choice

- **An event counts once for each 512 bytes,** so the rules for *busy* and *hot* hold for large events too. A leader whose link is full offers any busy reader.
- **Heartbeats carry what a node sends, and whether [its budget](bulk-budget.md) holds readers back.** A reader moves if the follower would then still send less than the leader. A hot leader's bytes count a quarter more, because it is short of packets too. A follower that has not been heard for 0.4 s gets none.
- **The leader counts its own moves** for 1.2 s, until the heartbeats show them. Otherwise every reader would go to the same follower.
- **A full follower returns one reader every 0.2 s,** and only if another replica has room. Before, all its readers lost ground and left together.

Spare capacity would be a better measure than bytes sent, but a node learns its capacity only when its link has been full. No library had to change. Kafka's consumers are not placed: they stay at the leader, or in their rack.

## Measured

`big-events` fails no update. In `hot-follower` the writers' p99 fell from 1,127 to 361 ms, and the latest reader from 4.4 to 1.5 s. **The aim of 1 s is missed.** These runs include [the budget](bulk-budget.md). The runs are in [full links](runs/full-links.md).

A client avoids a follower for 30 s after a silence, and takes the other whatever the leader names. So after a follower's return, the leader goes on naming the idle one, and all its readers go to the other.
That was so before too. With links of 22 MB/s, the returned follower had readers again within 4 s, and none missed or repeated an event.

## Relays, which are not built

Three links cannot feed thirty readers of the rig's hot partition, which need 210 MB/s. Writers are safe, but the readers fall behind for good. The design is this:

1. **When every replica's link is full, the leader names a *relay*:** the neighbour with no replica that sends least. It fills one relay before it names the next, since each costs the replicas one copy. In a large cluster a node hears only a few neighbours, so a full relay would name the next one.
2. **The libraries accept any member as `preferred_follower`.** Today all five take only a replica, and otherwise choose one themselves, so older programs would still work.
3. **A relay has one upstream tail for each partition,** marked so that it is never relayed itself, and a ring of the last seconds' pages, bounded in bytes. Today's `TailRole::Any` opens one for each reader, which saves the replicas nothing.
4. **A new reader's first page comes by a forwarded fetch,** and so does any page that has left the ring. So the leader still confirms each new reader, as [a replica must](../crates/io/server/src/fanout/read_index.rs), and no deleted event is served. The ring is dropped whenever the upstream tail moves, since the epoch may have changed.
5. **A relay's failure is a follower's.** The reader returns to the leader with its offset, and accepts only the page that begins there. So it misses and repeats nothing.

The simulator has no fan-out. The ring and the choice of relay would have to be state machines in `crates/core` for it to cover a relay's failure, and that is most of the work.
Kafka's protocol can name a read replica, but clients accept only one that the metadata lists, so a relay would have to be listed as a replica that is out of sync.
