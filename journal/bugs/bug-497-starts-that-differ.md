# Bug 497: a reader loops or fails at an offset that a replica has deleted

**A leader now sends a Kafka client to its rack only for an offset that it has. A replica that has deleted an offset reads it from a peer that has not.**

**How it showed.** A Java consumer with `client.rack` that asked for a deleted offset got nothing, and no error, for ever. One that began at the earliest offset did the same for as long as the leader kept more than the replica in its rack.
And `kore group reset --to-oldest` chose an offset which the group's consumer was then told had been dropped.

**Causes.**

- The leader redirected without a look at the offset. Java's client does not believe a follower that calls an offset out of range. It goes back to the leader, which sent it away again. The same held for an offset past the end.
- Each replica applies retention on its own, and their segments end at different offsets after a restart. So their starts can differ for long. But a reader gets its first offset from one replica, and may go on at another.

## Fix

- **The leader redirects only for an offset from its start to its end.** It answers for any other itself.
- **A replica treats an offset before its start much like a hole,** for a fetch or a tail in any protocol. It asks all peers that are not known to be silent, at once, and gives the reader the first page that comes.
  It says that the offset was dropped only if none has come within 0.7 s. A peer's own request is never passed on.
- **It first asks the leader what has been deleted on request,** because a peer may not have heard of that yet. Such events are never served.

A read from the oldest event still begins at the start of the replica that serves it, which leaves out only events that have expired. Retention can also pass an offset at every replica after a reset has chosen it. That is a clear error, as before.

A Kafka response has the log start offset of the replica that serves it, even if its records are from before that.

We considered having the log carry one start for all replicas. That needs an entry for each deletion, and a change of format.

## Tests

`cli/tests/cluster/kafka/starts.rs` gives three replicas three different starts. It reads as Java's client does, and by a fetch and a tail.

A `direct` fetch by offset no longer shows that a replica has kept an event. So the checks that replay each replica begin at its oldest event, and require that to be the first.

## Cost

To refuse a dropped offset takes two round trips between nodes, or up to 0.7 s if a replica has just failed. A page that only a peer has takes the same two.
