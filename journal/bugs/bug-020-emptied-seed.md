# An emptied seed founded a second cluster

**A node that could found a cluster alone takes no other member. Any other founding needs several empty nodes, and members invite the empty nodes that they find.**

## How it showed

A cluster grew from one node to three, and the first node's disk was replaced. That node was its own only seed, so it founded a new
cluster and acknowledged an event at an offset that was taken. Likewise, after `kore cluster recover`, the successors of three lost
seeds founded a cluster at the addresses that clients used.

## The cause

An empty node went by its seeds alone. If it is cut off, nothing can tell it a lost disk from a first start, so no
amount of listening is enough. The flags must differ.

## The fix

- A cluster of one takes no second member while its node's flags would let it found a cluster alone. The newcomer waits, and its log says to restart
  that node with `--join-only`, or with more seeds. A node that stays alone needs no new step, and nor does a cluster that starts with several.
- A lone seed that is told to expect more `--nodes` founds nothing until two other empty nodes have asked it, or one if it expects only two.
- A member that finds an empty node at another member's address invites it, and the control group's nodes do so at the address of a
  removed seed. An empty node listens for a second before it founds a cluster, and joins one that has invited it.
- The first node of a cluster that grew from one node under an earlier release does not start until it has such flags.

What is left is [bug 180](bug-180-all-seeds-emptied.md).

## The test

`joining::a_cluster_grows_from_one_node_only_once_that_cannot_found_another` freezes the other members while the emptied seed starts.
`bootstrap.rs` has a test for each rule. The first reproduction grew its cluster with unchanged flags, which is now refused. It was run with the first node restarted with `--join-only`.

## The cost

Growing from one node takes one restart. Founding a cluster takes a second longer.

**Review.** An independent review read the rules for each mix of `--seeds`, `--nodes` and `--join-only`. One lost disk is still enough if an only seed runs without
`--join-only` after its cluster has grown, and is cut off. That was fixed under bug 180. A second review found [bug 220](bug-220-invitations.md).
