# The machine shows that a disk is complete

**Decision.** A node keeps the position of its last flush in its machine's memory, outside the data directory. That record
replaces [attestors](old-disks.md), and no rule of safety rests on a closed or refused connection any longer.

## When a replica may vote again

A replica may vote again only once its peers' responses, with its own disk, cover every term and every committed entry that any
process of its node had a part in. Three sets of responses do:

1. **Every holder's,** if the map names every member of the newest membership that they report. One that is retired
   is passed over, unless the disk [may be a copy](bugs/bug-132-original-after-its-clone.md) whose original could go on with it.
2. **Those that show a leader to be the latest.**
3. **A quorum's, if the disk is complete.** The disk must hold all that the last process acted on, that process must have been
   past probation in the group, and no later process may have run.

The flush record shows the first part of the third. The last mark shows the second, for each
group. The peers' saved [epochs](identity.md) show the last, but only those of peers that a later process had to hear. It did not
have to hear one whose volume was late, that was leaving, or that joined afterwards. So a peer counts if its process has run since
our last one, in one membership, or if it has applied nothing beyond our log. A quorum of peers by themselves counts too.

## Options

These were weighed by argument, and only the last was built.

1. **Attestors, if an operator turns them on.** By default, every crash beside a dead node would then need an operator.
2. **A record in the data directory.** It goes back in time with the disk.
3. **A record on tmpfs.** Chosen. It is one `pwrite` for each flush, where attestors took one `send` for each neighbour.

## The file

It is named for the disk's ID and the data directory's path, and a process deletes those of its disk's other paths. Its process
holds a lock on it, and the next overwrites it before any worker starts. So two processes never go on from one record. It names
the boot, and is refused unless it is on tmpfs and private to the user. It may be deleted at any time, which costs only a wait. A
node deletes the oldest files that no process holds once there are 1,024.

A record that the disk does not reach shows that the disk is old. Not even `trust-disk --always on` then excuses it.

## The model

`node/tests/restart_model.rs` tries this rule in every order of commits, moves, stale maps, late volumes, copies, reboots and trust.
At first it left out every order in which a volume is late while a disk has forgotten something, and this entry did not say so. The rule then
passed over a late volume, and lost a write in just those orders: see [member-is-its-disk](member-is-its-disk.md). With them, today's rule loses no write. It loses one when the fix of any of bugs 15 to 20 is taken out, or of bug 520, or two of the three parts of bug 132's, or the
peers' epochs, or the test of whether a peer would know. It takes a round and an election as one step each, and only one node's disk
is copied. For bug 20 a group grows from one seed, which is then emptied. It retires no member, and has no snapshots of memory.
`probation_model.rs` has the terms and the rounds.

## What it costs

These restarts now wait for an absent replica, and did not before:

- after a [clean stop and a reboot](bugs/bug-130-copy-from-before-trust.md);
- after a [long pause of a virtual machine](bugs/bug-023-resumed-machine.md);
- in a container that gets a new `/dev/shm`, or with the data directory at another path;
- after a quick reboot, if a peer had happened to see the process end and its port closed ever since;
- if the remaining peer has restarted and got ahead of our log, or the group's members have changed, while we were down.

These no longer wait: a kill of all the nodes that are left, a second restart before any peer was met, and a restart whose
attestor had fallen silent. No restart waits two seconds for a silent neighbour.

## What it cannot see

- A copy on another machine, which is why [that copy holds back](bugs/bug-132-original-after-its-clone.md).
- Memory that is restored along with the disk restores the record too. See [bug 23](bugs/bug-023-resumed-machine.md).

**Since then** [a series of epochs](epoch-series.md) has replaced the test of whether a peer would know, and its waits.
