# The whole job on forty machines, with budgets and relays

## The questions

1. Do forty machines carry 250,000 updates a second, with 60 million keys and 300 groups, through a power cut of the hot leader, one of a coordinator, and an empty node's return?
   No update may fail, writes may pause for 0.5 s, readers may be 1 s late, and the empty node must vote within 30 s. [The last such run](forty-machines-again.md) missed all four.
2. What is the most that they commit with `--uniform`, and what gives way?
3. Does a client that sends all its calls to one node need fewer packets, and what does the hop cost?

One machine cannot say. [The rig](../../xtask/fleet/README.md) has twelve nodes and a three-hundredth of the updates, and its few clients share their packets.
The job names forty nodes, so no smaller cluster answers it. A rehearsal of the scripts on four local nodes was verified.
