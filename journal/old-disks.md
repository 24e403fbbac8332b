# A node that comes back with an old disk

## The problem

Raft assumes that a disk never goes back in time. Restore a snapshot of one, and a replica can
vote twice in a term, or help elect a leader that lacks an acknowledged write. From inside, this
looks just like a restart. Yet an ordinary restart while another node is down has to work with no
operator, and in that case the two nodes left know hardly more than they do in the trap.

## Options

1. **Trust the disk,** as most systems do. Loses acknowledged writes in the trap.
2. **Always hear from every other replica first.** Safe, but one node down plus one restart is
   an outage until the first returns.
3. **Compare a restart counter with a peer's.** Wrong: the peer that is left may be the very one
   that missed the later run.
4. **Option 2, or a witness.** Chosen.

Hearing from everyone is `replica/probation.rs`; the witness is `steward/witness.rs`.

## Wrong guesses, all caught on paper

- *"It is enough not to vote."* A replica that forgot a term will also acknowledge a deposed
  leader's entries, and confirm its reads. On probation it takes no part at all.
- *"Wait until caught up."* After a restart of all nodes there is no leader to catch up from. A
  replica instead gets a floor, the longest log reported, and votes only for logs that reach it.
- *"The floor is always reachable."* It may be an entry that never commits and is overwritten. It
  is measured again every second.
- *"A witness is a peer that heard the last heartbeat."* It may have heard the end of one run and
  then been cut off for the whole of the next. It must also have found the node's port closed,
  without a gap of more than a second, ever since. And a run must not be able to hide inside that
  second, so it waits two before it acts on testimony.
- *"Damaged replicas should not count as heard."* Then a power cut plus one flipped bit deadlocks:
  the sound replicas wait for the damaged one, which waits for a leader. They count, unless a
  majority is known to have lost something.

## What follows for free

Any prefix of a log is an old disk. So damage needs no repair protocol of its own: the log is cut
at the damage, the rest is set aside, and the node goes through probation. 

## A wrong guess that a test caught

We thought it could not matter that damage to the very last flush looks like a torn write, since
either is just an old disk. But that flush comes after the last heartbeat, so a witness vouches for
the disk, and a vouched-for replica used to skip probation altogether. An independent check flipped
one bit there, cut off the only other holder, and lost three acknowledged writes
(`cargo xtask faults --only last-write-trap`). A witness now only excuses a replica from waiting
for those that do not answer. It still takes its floor from those that do.

That was not enough. The same check then let the witness lag, so that the damaged flush and the
absent replica had the only copies, and lost a write again (`--only lagging-witness-trap`). A log
that ends in anything but what its segment was made with is now known to have lost a flush, and
takes nobody's word. A killed process almost never tears a flush, and a power cut leaves no
witness anyway.

## While replicas move

"Hear from everyone" would have a dead node's replacement wait for the dead node. So a replica may
also go by a leader that has no change of roster under way, if that leader's voters report its term:
all the others if the replica is one of them, and a majority if it is not. This rule is simulated,
and is in neither model.

## What the models say

**Probation** is modelled apart from the code, in `crates/node/tests/probation_model.rs`. At 587abd8:

| replicas | elections | restarts | states | loss |
|---|---|---|---|---|
| 3 | 3 | 2, on any earlier disk | 1,042,113 | none |
| 5 | 2 | 1, on any earlier disk | 225,223 | none |
| 5 | 1, after a commit on three | 3, each losing it | 338,863 | none |

It does find a loss without the floor, without the spent vote, with a forgetful majority, and with
the rule as we first wrote it for five replicas: reports that came at different times had never been
true together. Five replicas with three free restarts did not finish in the minute that we gave it.
It leaves out changes of roster, witnesses, and messages that outlive their sender's run.

**The witness** is the real one, in `steward/witness_model.rs`, watching three runs of a node in
steps of half a second (2.2 to 3.4 million states). It vouches for a disk that lacks a write in
these cases, and in no other:

1. The write came after its run's last heartbeat.
2. The witness holds no replica of that group, and the write's whole run fell into one blink of
   its: a second, plus the time that inputs wait in its inbox. A fellow replica cannot miss such a
   run, because probation polls it.
3. The witness is far behind with its inbox, yet never idle for a second. It takes old news of a
   closed port for fresh, and can miss a longer run. Half a second behind is safe, and two are not.

Even then the write is lost only if no replica that the node hears from has it.

## What it costs, and what it cannot see

- A power cut leaves no witness. If another replica is down too, the partition waits for it, or
  for `kore cluster trust-disk`.
- With five replicas, a quorum of the others would nearly do in place of all four. We left that
  out: a candidate that is not heard may be holding a vote that the node has forgotten.
- A copy made after the node's last heartbeat, at most about 100 ms before its end, passes.
- So does a snapshot of a running machine that is resumed with its memory: there is no restart to
  set off probation. This is argued, not modelled.
- A firewall that answers for a live node with "connection refused" can fool a witness.
