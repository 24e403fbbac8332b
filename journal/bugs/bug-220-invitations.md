# Invitations reached the wrong nodes

**Once a member has been retired, the control group's nodes invite at every seed that is no member. An empty node accepts only if it has
two of the inviter's seeds, or the same list.**

## How it showed

A review of [bug 20](bug-020-emptied-seed.md) found two faults.

- Any empty node at a lost seed's address was taken in, even the first node of a new cluster. Its clients then wrote to the old cluster, and it was
  given replicas that its owner would delete without a thought.
- The successor of a seed was invited only if the map still had the seed's name as a retired member's address. `kore cluster remove` erases that
  address since bug 36, and a seed may be another name for it. Such successors could found a second cluster without being cut off.

## The cause

An invitation went by the address alone.

## The tests

`a_new_cluster_at_the_address_of_a_lost_seed_is_left_alone` and `the_successor_of_a_removed_seed_is_invited`, in `joining.rs`.

## What is left

An empty node at the address of a member that has not been removed is still taken for its replacement, whatever its seeds. So is a new cluster that
has the old one's seeds. Remove nodes, and take them out of `--seeds`, before you give their addresses away. Separate certificate authorities rule out both.

## The cost

While a removed node is still among their seeds, the control group's nodes dial it four times a second.
