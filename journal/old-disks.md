# A node that comes back with an old disk

**Decision.** A restarted replica takes no part in Raft until it has heard from every other replica, or a
peer attests that its disk is complete.

Attestors have since been replaced by the [flush record](flush-record.md). Probation stands.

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

Hearing from everyone is `replica/recovery/probation.rs`; the witness is the attestor, since removed.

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
absent replica had the only copies, and lost a write again (`--only lagging-witness-trap`). For a
while a log that ended in the remains of a flush took nobody's word. That left a flush that vanished
without trace, and any copy younger than the last heartbeat.

## Telling the witness of every flush

The witness knew too little: up to 100 ms of acknowledgements followed the last heartbeat. These
were weighed by argument, and only the last was built.

1. **Vouch with all that was heard,** and not heartbeats alone. What a node acknowledges to the
   leader, the third replica never hears. It narrows the gap under load, and not when idle.
2. **Excuse a node only from those that it had given up on** before its last heartbeat. Exact, but
   killing two nodes and starting one would need an operator.
3. **A heartbeat after every flush.** Exact, at thousands of packets and wake-ups a second.
4. **A note after every flush, which the kernel holds back.** Chosen. The witness needs only the last
   note, and only once the process has ended. So the flusher sends each with `MSG_MORE` before it
   tells any worker. They leave with the next heartbeat, or when the dying process's socket closes.

It costs one system call for each flush and neighbour. The test for
a torn log is gone, and so is the simulator's rule against copies that Kore could not notice: it now
puts back any.

The model had found two more ways to fool a witness. One that was far behind with its inbox took old
news of a closed port for fresh; that news now carries its time. And a run that needed no testimony
could do its work inside one blink of a node that it had no dealings with. Now *every* run waits until
each neighbour has echoed its heartbeat or is known to be down, or else for two seconds
(`system/previous_incarnation.rs`). A restart beside a killed node is the quicker for it.

## While replicas move

"Hear from everyone" would have a dead node's replacement wait for the dead node. So a replica may
also go by a leader that has no change of roster under way, if that leader's voters report its term:
all the others if the replica is one of them, and a majority if it is not.

Reading these rules again as an enemy would, we found four holes. None had shown in a run.

- Reports had to hold together only if the *map* named five replicas, and not at all when a leader
  was believed. A control group on its way from five to three got one round. Now every round, in any
  group, counts only runs that were known when it began (`replica/recovery/recovery_round.rs`).
- A replica whose disk was emptied was no longer waited for, and the reports from before that stood.
  A round now ends when those who are asked change (`reports_from_before_a_disk_was_emptied_set_no_floor`).
- A voter that had just left could still stand, and win with a vote that the replica had forgotten
  giving it. The model shows this in 13 steps. A leader is now believed only once a majority without
  the asker holds an entry that the leaver was never sent, and it appends one if need be.
- Halfway through a step, a forgetful majority of the *old* voters went unremarked.

## What the models say

**Probation** is modelled apart from the code, in `crates/core/node/tests/probation_model.rs`. At 587abd8:

| replicas | elections | restarts | states | loss |
|---|---|---|---|---|
| 3 | 3 | 2, on any earlier disk | 1,042,113 | none |
| 5 | 2 | 1, on any earlier disk | 225,223 | none |
| 5 | 1, after a commit on three | 3, each losing it | 338,863 | none |
| 3 and a leaver (added later) | 3 | 1, on any earlier disk | 380,618 | none |
| 3 and a leaver that is denied votes and not waited for (later still) | 3 | 1, on any earlier disk | 81,380 | none |

It does find a loss without the floor, without the spent vote, with a forgetful majority, and with
the rule as we first wrote it for five replicas: reports that came at different times had never been
true together. Five replicas with three free restarts did not finish in the minute that we gave it.
It leaves out the joint step itself, witnesses, and messages that outlive their sender's run.

**The witness** is the real one, in a model that has since been removed, watching three runs of a node in
steps of half a second, with its inbox up to two seconds behind (1.6 to 3.4 million states). It
vouches for no disk that lacks a write, and does as soon as any of the three changes above is left
out. The model's inbox keeps its order, so the guard against a straggler from an earlier run is
argued only.

## What it costs, and what it cannot see

- A power cut leaves no witness. If another replica is down too, the partition waits for it, or
  for `kore cluster trust-disk`.
- With five replicas, a quorum of the others would nearly do in place of all four. We left that
  out: a candidate that is not heard may be holding a vote that the node has forgotten.
- A snapshot of a running machine that is resumed with its memory passes: there is no restart to
  set off probation. This is argued, not modelled.
- A firewall that answers for a live node with "connection refused" can fool a witness.

The last two became bugs [23](bugs/bug-023-resumed-machine.md) and [18](bugs/bug-018-attestor-behind-a-proxy.md).
