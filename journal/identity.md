# Who is at an address

## The decisions

1. An empty disk retires the member at its address only while every group can spare that member, and
   the retired disk may come back by the same rule (`control/src/admission.rs`).
2. Every process has an epoch. Peers save it, and talk only with the latest process of each node
   (`node/src/epochs.rs`, `server/src/peer/fence.rs`).
3. A client opens each connection with the cluster and node that it means (`wire/src/destination.rs`).
4. No message advises deleting data. A version that is not known is named beside the one that is.

## The problem

An independent review of `aa64b0d` ran ordinary accidents on real processes. Two nodes that booted before
their volumes were mounted killed a cluster of five. A cloned node gave a claim two winners. After two
nodes swapped addresses, forwarding stuck to the wrong one. An upgrade told every node to empty its disk.
All had one cause: what answered at an address, or lay in a directory, was taken for what should be there.

The options below were weighed by argument. Only those chosen were built, and none was measured for speed.

## Empty disks

- **Ask an operator before every replacement.** Safe, but a lost local disk then needs a person.
- **Wait some minutes first.** It slows every real replacement, and a volume can be later than any limit.
- **Check that the groups can spare the member.** Chosen. The newcomer asks the old member's neighbours,
  as the planner does. Its amendment names the members at that time, so that of two replacements that
  were each safe alone, the second is checked again.

That still retires a member whose volume was only late. We could have had the real disk set its data
aside and join as new, but that needs twice the room. So it gets its old number back. To the groups it
is a node that was drained while it was down and then given its replicas again, which they already handle.

While it waits, it tells peers that the member at its address is not there, just as an empty disk does.
Otherwise a peer that restarted would wait to hear from the vanished replacement, and the returning disk
would wait for that peer.

## Clones

A clone and its original are each a majority with one other replica, so the other replicas must choose.

- **Register each start with the control group,** as Kafka's brokers do. A restart would then need the
  control group, and the control group's own replicas would need something else.
- **Remember the processes that were superseded.** It fails if a peer meets the earlier process only after
  the later one, since it cannot tell which is which.
- **Ordered epochs, saved by each peer.** Chosen. Probation already makes a clone hear from every other
  replica, so all of them have fenced the original before the clone takes part. Replicas that come later, or come back,
  [learn that from their peers](bugs/bug-282-original-and-a-new-voter.md).

The fence holds in both directions: a vote that is meant for the clone must not reach the original. It is
saved before it counts, or a peer that restarted would let the original back in. That costs two syncs and a
sync of the directory for each peer that restarts. A newer process is accepted only if it answers at the
node's address. Without that, a stray clone, which can be sent nothing, would stop a sound node.

An epoch is one more than the last on disk, or the wall clock in milliseconds if that is greater. The clock
only saves an old disk from [starting twice](bugs/bug-033-old-disk-exits.md). Safety does not rest on it.

## Clients

Checking the node's name in an answer would come too late, since another cluster would have run the write.
Waiting for a greeting would cost a round trip. So the client states its destination and sends on.

## What went wrong

- At first a node served only connections that named its own number. The test of a rolling replacement then
  failed: once all three disks were new, no node would talk to a client with the old map. A node now answers
  for those that it has replaced.
- We argued that probation makes a clone safe, and forgot that a witness can shorten it. The simulator
  (seed 1032 at `80fa816`) lost a write: a node that shared no partition with the clone heard only the
  original, saw it end, and vouched for its disk. Now each peer tells a new process which one it accepted
  before, and a disk that does not know of that one is not excused.
- Following that thought found another case. Two copies of a killed node's final disk could each be
  vouched for, on the two sides of a cut. A run now [names its witness](two-copies.md) in advance.
- Refusing a newer process that could not be dialled back also hid it from the witness, which might have
  vouched for an older disk. The witness is now told first. This was found by reading, not by a test.
