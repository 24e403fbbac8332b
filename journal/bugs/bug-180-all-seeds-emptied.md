# Seeds that are all emptied and cut off found a second cluster

**Nodes that run with `--join-only` found a cluster only on `kore cluster init`, and the docs and the deployment files now start them so. That closes the
bug. It stays open for command lines without that flag, which more rules guard as far as code can.**

## How it showed

Three seeds started with empty disks while the fourth member was frozen, and founded a new cluster. One lost disk was enough if a cluster had grown from
a node that was its own only seed, and that node ran without `--join-only`.

## The cause

Emptied seeds that hear from nobody have exactly the inputs of a first start: the same flags, empty directories, and the same answers. Whatever
founds a cluster in the one case does so in the other. Only an input that differs can help: an operator's word, or something that outlives the disks.

## The fix

- **An operator's word.** `kore cluster init` lets the first seed found a cluster in spite of `--join-only`. The order is a message, which lapses after a second,
  so nothing stays behind in a file or a flag. All other conditions for founding still hold.
- **Never one disk.** A member of a cluster of several exits at its start if its flags would let it found a cluster alone. Before, only a cluster that had never had a second member was checked.
- **Machines, not disks.** The empty nodes that ask a lone seed are counted by address. One machine that lost two disks in turn had counted twice.
- **The machine's memory.** A node notes up to eight members that are no seeds in its runtime directory. An empty seed tells the first seed of them, and
  they must answer as seeds must. If one has the cluster, the nodes join it. If all are empty too, the whole cluster was deleted, and a new one is founded.
  The note counts only for the same seeds, address and path, so that other test clusters on a machine are not held up. See also [bug 225](bug-225-note-of-a-deleted-cluster.md).
- **A second cluster stops.** A seed without `--join-only` notes in its directory when it founded its cluster. A member that finds another cluster's node at a peer's address invites that
  too, and says for how long it has expected a node there. If that is since before the founding, the seed notes the proof and exits, and starts again only with `--join-only`. So a second cluster
  takes writes only while it is cut off. Before, both ran on, and nothing said so. See also bugs [227](bug-227-ordered-cluster-stopped.md) and [228](bug-228-stopped-by-another-cluster.md).

## What is left

All of these must hold at once:

1. The first seed runs without `--join-only`.
2. Every seed is empty, and so are three nodes in all, or `--nodes` of them if that is fewer. They need not all have lost a disk: new nodes
   that ask a lone seed count, as do the successors of removed seeds.
3. No member reaches any of them for a second.
4. No seed's machine remembers a member that is no seed. It has rebooted, or has a new container or new flags, or the parent of its data directory was on the lost disk. Or the cluster had no such member.

That is the first start of today's command lines, so to close it is to break them. Compose's file for development keeps them too. Nor can the new cluster hold its
acknowledgements back until it is sure, since a true first start never hears more than it does.

The second cluster is not stopped if every member of the first has restarted since the founding. Those members exit instead, and name both clusters. To the seeds such a member looks like the disk of a cluster
that was given up long ago, and one misplaced disk must not stop a cluster.

So two lost disks can be enough for a cluster that grew from two seeds. To refuse that growth was tried, and undone. Those command lines work today, and the check could miss a newcomer, and then
kept a sound seed from its next start. Nothing short of a refusal closes it. Whatever the two seeds learn of the growth is on their disks or their machines, and goes with those.

## Tried: a note that outlasts a reboot

A prototype kept a second copy of the note in `/var/tmp`, and read it if the first was gone. It ran with three rules for which of the members in that copy count. In each run a cluster of
three seeds had grown to four real nodes, and the seeds were emptied and rebooted. Each cell is one run, and those in bold are wrong.

| the fourth node | today | all count | those that listen | those that answer |
|---|---|---|---|---|
| is frozen | **founds** | waits | waits | **founds** |
| is cut off, or down | **founds** | waits | **founds** | **founds** |
| can be called, but cannot call | **founds** | waits | waits | waits |
| was deleted with its cluster, on another machine | founds | **waits** | founds | founds |
| was deleted, and a relay at its address holds connections | founds | **waits** | **waits** | founds |
| was given up with its cluster, and its directory left on this machine | founds | **waits** | founds | founds |

The last three rows are first starts that work today. To the seeds, a deleted member is one that is down, and a relay is one that is frozen. So the first two rules stop such a start until
`kore cluster init`, and no reboot ends that. The third stops none, but helps only behind a firewall that lets connections through one way. Even the first rule founded a
second cluster in new containers, and where the parent of the data directory was lost too.

Under every rule, five files stayed behind. Nothing can delete them, because the note is of use only if it outlives the data directory. An extended attribute on the parent directory stays behind
as well, and a node's user cannot set one on a parent such as `/var/lib`. So the prototype was dropped.

No other input does better. Whatever the first cluster leaves outside its disks, a cluster that was deleted on purpose leaves too: old certificates, a system log, backups, or a client that still
has its map. To delete a cluster is to empty its seeds and silence its other members, which is this accident. Only the operator knows which it was, and `--join-only` asks for that word.

## The tests

In `joining.rs`: `three_emptied_seeds_that_are_cut_off_found_no_second_cluster`, `a_member_that_could_found_a_cluster_alone_does_not_start`,
`a_cluster_with_two_seeds_grows_and_restarts_with_the_same_command_lines`, `nodes_that_may_only_join_found_one_cluster_on_the_operators_order` and
`a_cluster_that_was_deleted_starts_again_with_the_same_command_lines`. For the stop, `a_second_cluster_stops_for_good_when_it_hears_from_the_first` and
`a_disk_of_a_cluster_that_was_given_up_stops_nobody`. What is left is shown by
`emptied_seeds_found_no_second_cluster_after_a_reboot` and `two_emptied_seeds_of_five_nodes_found_no_second_cluster`, which are expected to fail.

## The cost

The first node of a cluster that grew from one node needs `--join-only` to start. A test cluster that grew to other machines and was deleted waits if only some of its nodes
are started again, until `kore cluster init`.
A deleted cluster's last node, if it is paused or cut off during the next first start at the same addresses, stops the new seeds when it is heard again. They cannot tell that from this bug.

**Closed** by [one rule for restarts](../member-is-its-disk.md), which replaces the guards above.
