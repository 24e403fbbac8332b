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

Spare capacity would be a better measure than bytes sent, but a node learns its capacity only when its link has been full. No library had to change.

## Measured

`big-events` fails no update. In `hot-follower` the writers' p99 fell from 1,127 to 361 ms, and the latest reader from 4.4 to 1.5 s. **The aim of 1 s is missed.** These runs include [the budget](bulk-budget.md). The runs are in [full links](runs/full-links.md).

A client avoids a follower for 30 s after a silence, and takes the other whatever the leader names. So after a follower's return, the leader goes on naming the idle one, and all its readers go to the other.
That was so before too. With links of 22 MB/s, the returned follower had readers again within 4 s, and none missed or repeated an event.

## Beyond three links

Three links cannot feed thirty readers of the rig's hot partition. [Relays](relays.md) came later, and so did the placing of Kafka's consumers.
