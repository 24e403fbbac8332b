# The processes of one flush record share an epoch

**A process that goes on from its machine's flush record keeps its predecessor's epoch number, and takes a slightly higher incarnation. Any other takes a higher number.
So a clone fences all of its original's processes, past and future, and any voter that answers a complete disk shows that no clone has run.**

## The problem

[Only a reboot](member-is-its-disk.md) was meant to wait beside a lost disk. Seed 4210 of [the check of promises](runs/promises-after-the-new-rules.md) waited after plain kills,
and both `empty-disk-trap` and the simulator played an operator to get past it. A killed node waited in four cases:

1. Its only peer had restarted and got ahead.
2. The voters had changed.
3. Its last process had met a peer, and was killed on probation.
4. Its last process was killed before it had heard of its first flush.

The record proves that a disk is complete, but not that no copy has run elsewhere. A peer keeps two epochs of each node, and each start took a higher one.
So two quick starts of an original pushed its clone's epoch out, and the third case guarded against that. The first two were older than the passing on of epochs with votes and changes of voters.

## Options

The simulator's operator was first made to refuse a host that had only been killed since it was last past probation.

| option | result |
|---|---|
| Drop the first two tests, pass on both epochs of each holder, and let a replica that only lags stay complete | Built, as `87a5e80b` on `keep/recovery-two-epochs`. 9 of 1,500 seeds still waited. In several, a process had been killed within about 0.1 s of its start. |
| Keep eight epochs of each peer | Not built. It only moves the bound, and a thousand peers no longer fit the file's reserved room. |
| Let a peer keep the last epoch "of another machine" | Not built. The asker must then save when it was last proven in each group, and two machines that take turns defeat the simple forms. |
| **One number for a series** | Built. It removes all four cases, and deletes `would_know`, the inherited predecessor and two fields of each response. No stored layout changes. |

The guess that a second kill so soon after a start is too rare to matter was wrong: a failing disk does just that, in a loop.
Passing on a node's own earlier epoch was a mistake too. It told peers of processes that had met nobody, and so pushed the older epoch out.

## Why it is safe

- A process with no record hears every voter before it takes part, and each saves its epoch first. Later voters get that epoch with the change of voters, and an old disk gets it with the responses of its probation.
- That epoch is above the whole of the original's series, whatever the clocks say, because a peer fences a lower one.
- A process that is fenced saves a number above the clone's, and starts again. Its disk is then of another series than its record, and so not complete.
- A machine that finds that it was resumed begins a new series, because its original may still have the same record. At first it did not, and a review lost a write so: a few kills took the original past its copy.
- The record is now replaced at a process's first flush, and not at its start. Until then the process has promised nothing.

The restart model has series, the passing on of epochs and a handshake whose answer is lost. It loses no write in its seven configurations, and loses one if each start begins a series, or if epochs are not passed on.

## What it costs

An original that starts after its clone has run starts once more, by itself. A replica that has never been past probation since a reboot, or since it was given its partition, still waits.

## A replacement that never ran

Seed 70000222 waited for another reason. A mistaken `replace` committed after the late volume had been mounted over the new member's directory. A third replica rebooted, and waited for a member that had never run.
[Probation now passes over](../crates/core/node/src/replica/recovery/replacement.rs) a replacement whose promotion no other voter has logged. The wider rule, for any holder that is no voter, is unsafe:
with three replicas, the asker and a voter that was retired later can have promoted it unseen.
