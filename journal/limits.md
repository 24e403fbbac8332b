# Limits on memory and disk

**Decision.** A node that is near a limit tells all others, and a batch's home refuses it before anything is
logged.

## The problem

A node knew one thing: that its file system was nearly full. It then refused every write that it led,
deletes included, and went on taking whatever other leaders sent it. Memory had no limit at all.

## Who must refuse

Data reaches a node in three ways: as a batch's home, as another partition of the batch, and as a
follower of either. These options were argued, and only the last was built.

| option | why not |
|---|---|
| Each leader minds its own node. | Two thirds of a node's data comes as a follower, and what is committed must be applied. It would be killed for want of memory, and again on every restart. |
| A follower near its limit stops taking entries. | It lives, but the partition silently runs on two copies. It cannot apply the deletes that would free it without the puts before them. And replicas hold the same data, so its fellows are about to do the same. |
| Heartbeats carry it, and participants vote against. | Heartbeats go only between nodes that share a partition, so a new kind of vote is needed too. A refused batch would by then have been logged on its other partitions. |
| **The node pleads with all others, and a home refuses before anything is logged.** | Chosen: one check in one place, and the commit protocol is untouched. |

A plea is repeated four times a second and lapses after two, so a dead node stops no writes. It is
advice, and no promise rests on it: a node that is cut off can overshoot when it catches up. It costs
the pleading node a connection to every other, which has not been tried in a large cluster.

## A wrong guess: that disk is like memory

At first one plea of either kind stopped a partition's writes. The argument was that a follower
filled to the last byte can write no checkpoint, and stays out until an operator comes. The fault
suite's `full-disk` (seed 1, at b46ab97) showed the price: 90 s of `near_limit` with two sound
replicas. On three nodes, one full disk stopped every write, where a dead node stops none.

So the two now differ. Running out of memory kills, and one plea is still enough. Running out of
disk only leaves a follower behind, so the node hands over what it leads, and a batch is refused only
when the pleas leave no majority. Replicas that grow alike still reach that point together.

The price was that a lone node passed its disk limit, and could fill a file system that it shares
with others. A limit that is not kept is worse than a copy that lags, so at 95% a follower now stops
taking entries, with the drawback in the table: it cannot apply the deletes that would free it.

One exception keeps that from jamming a cluster whose nodes all get there together. Their groups
refuse new data by then, so a follower that has kept up goes on taking what comes. It knows that it
has kept up with no state of its own: nothing has been committed beyond the end of its log.

## How much is kept back

Refusal starts at 85% and ends at 80%. The log is by default no more than an eighth of the disk limit,
and a checkpoint is due before half of that is unsaved. So all that is owed to checkpoints is about
6% of the limit, and the rest is for files that are being rewritten. Argued, not measured.

## Does freed memory go back?

The gauge is resident memory, since that is what the kernel kills for. The guess was that mimalloc
would have to be told to collect. It did not: a node with a million records of 667 B went from 901 MiB
to 216 MiB within four seconds of dropping the table, with no traffic (32 partitions, two shards; it
had started at 34 MiB). Scattered deletes should do as well, because shelves close their holes. The
test in `crates/tools/cli/tests/cluster/limits.rs` deletes every key, and sees writes resume.

## Does freed disk go back?

It did not. An independent review deleted 40% of the rows and waited 150 s. A checkpoint file is rewritten only at
1.5 to 2.5 times its state, and the log shrinks only as more is written, which a node at its limit does not do.
So a node that is near its limit now rewrites any file that is a tenth waste, and one that is at its limit keeps an
eighth of the usual log. Two tests in `limits.rs` waited in vain for a minute before that change.

A node whose live rows alone filled 90% of its limit stayed behind, even if its peers had since deleted them, until
[bug 86](bugs/bug-086-behind-after-deletes.md) was fixed. Rewrites could fill the disk until [bug 82](bugs/bug-082-rewrites-fill-the-disk.md) was.

## A wrong guess: how long to rest

The gauges first rested for a hundred times as long as a reading had taken by the clock. The first
drawing of a soak showed lines that went dead flat after the machine stalled: the gauges were asleep.
They now go by the CPU time that a reading took.

## Not done

- The simulator tells a node that it is near its memory limit, at random, and fills disks. It does not
  model what a node uses.
