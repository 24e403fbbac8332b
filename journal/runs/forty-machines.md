# The whole job on forty machines

**Result.** Forty VMs commit 249,000 of the 250,000 updates a second, but not all of them, and not within
20 ms. At 187,500 they lose none, even through power cuts. The runs found two faults in how a hot partition's followers
are treated, which are fixed. [Another entry](figures-before-0.1.0.md#on-separate-machines) has the tables.

## What limits it

Every packet between these VMs passes through a tunnel, which is one thread on each VM. At the full job that thread
is 60 to 80% busy, and a bare TCP round trip takes 13 ms where an idle one takes 2. When it reaches 100%, the round
trip takes seconds. Kore itself uses about 1.2 of a node's eight cores. Hosts also took up to four
of a VM's cores for minutes at a time, and which VMs suffered changed from run to run.

An update needs two requests from a client, and each of 2,500 clients sends a node under five a second. So
clients' packets cannot share, and they are most of what is left. A node also handles more packets as
the cluster grows, because fewer messages go to each peer. That is why a node of forty commits
less than a node of ten.

## A follower that could never catch up

In the first run one follower of the hot partition fell behind within seconds, and installed a snapshot twice.
In another, cutting the hot leader's power stopped that partition for 19.6 s.

A leader keeps about a second of such a partition in memory. Older entries were read from the WAL with two messages of 128 KiB in
flight. At a round trip of 25 ms that is 10 MB/s, and the partition writes nearly 30. So the partition ran
on two replicas. When the leader died, the new one could commit nothing until the follower had caught up, at the same
10 MB/s. Loopback had hidden this, since there the same window carries a hundred times as much.

The window now grows with the group's rate of writes, and with the backlog (`4c265a1`). We first tried the rate
alone. The 19.6 s came from that build: a new leader that cannot commit has no writes to measure.

To show it, we paused a follower for 3 s and killed the leader 20 s later. That was on eight VMs, with 75,000 of 95,000 updates a
second on one partition. The output of three further runs, two of them of the old build, was lost.

| | the follower catches up in | writes pause |
|---|--:|--:|
| `d30471e`, one run | never | at least 15.7 s, to the end of the run |
| `83f0d32`, three runs, one with fewer readers | 3.7 to 5.0 s | 0.47, 0.48 and 2.0 s |

In the two of those three runs whose counts we kept, 76,000 and 92,000 of the hot merchant's updates still failed
in the eight seconds after the kill. The new leader also led some sixty other partitions at first. We take that
for the cause, and did not show it.

## Readers that chased each other

Ten readers of the hot partition take 280 MB/s, which is about all that one of these VMs can send. A follower that served
half of them had a slow link, found itself slow, and sent them all back. The leader gave them to the other
follower, which did the same. They ended on the leader, whose appends they then delayed.

A follower now keeps a hot partition's readers even if it is slow, or up to 3 s late (`83f0d32`). Those readers
wait longer so that writers do not. This was not run on forty machines.

## Still weak

- **A demoted node's leaders go to its four neighbours,** since [the ring](../placement.md) gives it no other peers. With several
  nodes demoted, some led twice their share and were overloaded in turn. The planner spreads them further, but takes seconds.
- **A reader that falls behind the hot partition recovers slowly.** Consumers' p99 was 3 to 27 s at the full job,
  and 0.7 s at three quarters of it. We did not separate the generators' share in that from the nodes'.
- **Going from no load to all of it in an instant fails updates** for up to 25 s, while clients find the hot home and
  the planner clears its nodes. The benchmark counts that as warm-up.
- **The window on votes** ([overload](../overload.md)) came after these runs. We ran it once on eight VMs, at 100,000 updates a second. It committed
  99,207 with none failing, where the build before it committed 95,137 and failed 15,698.
- Once, on four new VMs, two nodes could not reach each other for the first 20 s. Eight more starts did not repeat it. Kore has
  no such timeout, so we suspect the tunnel.

## Wrong guesses

- **That eight-core VMs would be much faster than four-core ones.** The tunnel's one thread is the same on both.
- **That "no leader" meant no election.** A leader had been elected at once. It could not commit its first entry.
- **That overload was collapsing the commit protocol.** Ten nodes that were offered 120,000 uniform updates a second
  committed 91,232. The thread scaler dropped iterations that outlasted its period, so an overloaded thread looked
  idle and got no help. With that fixed (`49d8c65`) they committed 117,767, and none failed.
