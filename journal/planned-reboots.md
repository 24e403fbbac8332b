# A planned reboot beside a dead node

**A node that reboots beside a dead one still waits for `trust-disk`. A rule that ended that wait was built, and taken out before any release:
with it, an old disk could lose writes that it cannot lose without it.**

Before a clean stop, a node had its groups drop the dead voter. A replica that stayed up was then a *guarantor*, whose word ended the node's probation.
The code, its models, mutants and scenarios are in `18fba003`, and three later fixes in `c7656e27`. The sections up to [the review](#why-it-was-taken-out) describe that code.

## The problem

With one node of three dead, a reboot of another stopped everything until somebody ran `trust-disk`. A reboot loses the
[flush record](flush-record.md), and the dead node and the rebooted one may have been a quorum. With one zone of three down, so did every reboot.

Below, X reboots, Y stays up and Z is dead.

## The rule

1. X, on SIGTERM, names a voter that the map has shown as silent for ten seconds. The leader drops it by joint consensus, from three voters to two or from five to four.
2. A voter that has this membership, is proven, has committed since, and hears X's notice, is a guarantor. It keeps that in memory only. X waits for enough of them, for ten seconds at most.
3. X's next process passes over Z if guarantors meet every quorum: one of two, or two of four. So a control group of five needs no help with two dead.
4. The leader then makes Z a voter again, dead or not. It lags, as it did before.
5. While the membership is reduced, a disk that may have a live twin goes on only with the word of a voter that is running, or a record of its own clean stop.

The voters must be even. Two quorums then share two voters, so one forgotten vote elects nobody.

## Wrong guesses

- *"Both survivors' logs name only X and Y, so either's response will do."* This was the first design. Two old copies from that spell then serve, and lose writes that Z or the right disks still have. Today they wait. So a guarantor must be a running process.
- *"A proven Y is enough."* Y is cut off and runs on, a clone takes its place, and X later gets its disk from the stop. X and the original then serve, and Z's fence comes too late. They cannot tell that from a plain reboot, so it is the clone that must wait: step 5.
- *"Then no moved disk may go on in a reduced membership."* Every new pod is a moved disk. So the guarantor's word clears it, and so does a record of a clean stop, which tells it that its last process has ended.
- *"Peers' epochs show an original that it has been succeeded."* Only at its first start, since the next compares them with that start's epoch. The model led to this. So a disk that has started in vain also waits if its log is shorter than a peer's, and a guarantor must have committed something.
- *"Two voters where the map wants three show a drop."* So does a group that is growing, and one seed of 1,500 left a disk waiting there for good. Step 5 now needs a sign of a drop: a peer remembers it, or the third holder's log shows that it has been a voter. So nobody is a guarantor while the dropped one is a learner.
- *"With no dead voter, a stop need not wait."* A joint change that replaces the dropped voter cannot end without X. Two seeds of 4,000 stopped in the middle of one.
- *"The map says how long a node has been silent."* That time restarts whenever one of many silent nodes returns, as after each reboot with a zone down. Each worker counts for itself.

## Options

Two policies were built, and each scenario was played once for each, by the fault suite on three nodes under load. "Waits" means that nothing committed in the suite's 90 s.

| with Z long dead | drop before a stop (chosen) | drop every dead voter |
|---|---|---|
| X and Y are rebooted in turn, one with an old disk | serves | serves |
| X loses power, and returns | **waits** for Z or `trust-disk`, as before | serves |
| X dies, and Z returns | serves, as before | **waits** for X or `recover` |

No history lost a write. The second policy's wait is the worse: it is new, it holds for as long as any node is down, and it ends only by giving X up for good. Its running Y also speaks with no notice, so a moved disk must wait more often.
Its code is in the history, as "node: drop every dead voter until it returns".

On three local nodes of an overloaded machine, with a development build and no NTP, six reboots in turn took 1.0 to 1.2 s to stop. The first write committed 0.2 to 1.0 s after the start.

**Leave Z out until it returns** was the first design too. It has the second policy's cost from the first reboot on, and gains nothing, since step 2 needs a notice.

**Drop nobody, and have X promise on its disk to commit only with Y** was argued and not built. Y and Z could then serve while X is away. But the flush record and `trust-disk` would both have to keep that promise, which is how [the record of a clean stop](clean-stop.md) failed.

## What checks it

| model | states | loss |
|---|--:|---|
| `probation_model`: two voters and a dropped one, three elections | 10,938 | none |
| the same with four voters, two elections | 61,721 | none |
| `guarantor_model`: a voter is dropped and taken back, each node starts once | 889,762 | none |
| reduced, each starts twice, from any copy, and Y on two machines | 2,393,898 | none |
| the same, with Y already moved | 3,683,451 | none |
| those two with one more commit, run once | 13,168,940 and 19,304,161 | none |

The first model loses a write with five voters and three guarantors, or without the joint step. The second does with any of seven parts left out, and after 12 million states if a guarantor tells every process.
It lets both disks be old at once. It leaves out a round that hears Z while both are, which loses writes under the old rule too. Only Y has two machines, and it has no moves, `trust-disk`, `replace` or `recover`.

`cargo xtask sim --reboots` has those. Each of its mutants fails its scripted test.

## What it costs

- From the stop until X is back, Z's return does not help. If X never boots, `recover` is needed, and loses nothing. Before, Y and Z would have served once Z had been trusted, or at once if it had kept its flush record. A plain restart pays this too, since SIGTERM does not say which it is.
- Step 5 can wait for `trust-disk` with all nodes back. That takes a guarantor that crashes during X's absence, and returns on another machine or an old disk.
- Writes that are made while Z is dead are on two disks, as before. If both disks forget them and Z returns, they are lost, as before.
- Step 5 misses a drop if Z's log ends between a drop and its return as a voter, and Z has restarted since. Z must have been up for just that second. A loss then also takes a replaced guarantor that runs on, and an old disk of X. A mark in the membership would close it, but changes a stored layout. The models leave this out.
- Step 5 sees a clone only if its machine has another name, as [bug 132](bugs/bug-132-original-after-its-clone.md)'s rule does.

## Why it was taken out

A second reader scripted three faults in the simulator. Each showed, and each was fixed:

| fault | cause | fix |
|---|---|---|
| **Two leaders served at once,** in a group of five. | Two guarantors of four voters let a clone of X go on, which the leader never met. The leader took Z back, which had only been cut off. X's original then went on by its flush record, and those three were a quorum. [That shortcut](flush-record.md) assumes that a clone has been heard by every voter. | With an even number of voters, acknowledgements carry epochs, and none on the fast path commits a change of voters. |
| A guarantor's clone went on beside it. | Z's log ended as a learner's, which step 5 took for a newcomer's. | A holder that has entries and is no learner counts as dropped. |
| The group kept two voters, with Z still dead. | Only running processes remembered the drop, and X and Y had both restarted. | Replay finds the drop, while the log has it. |

The models had missed the first, since the one with clones has three nodes. `--reboots` clones only the guarantor.

Three more ways to lose a write were argued from the code, and not run. In each, Y is cut off and runs on, and the group goes on without it. X then returns with the disk that it had at its stop, and reaches only Y.
Y speaks for it, and the two serve an old history. Without the rule, X waits for Z, which knows better.

| how the group goes on without Y | what would close it |
|---|---|
| A clone of Y has the same machine name. | Every start in a reduced membership waits, unless it has a flush record, a clean stop or a voter's word. A power cut of Y then needs `trust-disk`, even with all nodes back. |
| Z is replaced during X's absence, so step 5 sees no drop, and a clone of Y goes on. | A mark in the stored membership. |
| `recover` is run without Y, which the operator could not switch off. | Nothing was found. A mark does not help, since Y hears nothing. |

All three have one root: **a guarantor's word has no end, and a guarantor that is cut off cannot tell that from X's reboot.** The next attempt should bound it, by a lease that a clone and `recover` wait out.
Its model needs five voters with two copies of X, `replace` and `recover`.
