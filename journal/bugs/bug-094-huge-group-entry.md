# A group's coordinator proposed an entry that no peer accepted

**A group takes no more changes while a megabyte of offset rows waits to be saved, and a leader refuses any batch over 28 MiB.**

## How it showed

A user deleted and recreated its own group a few times in quick succession, with offsets in many streams. The group's partition then took no
writes from anybody, and no restart ended that.

## The cause

While one save was in flight, the next gathered any number of deleted offsets. A leader admitted a batch of up to 32 MiB, which is also
the limit on a message between nodes. So a batch just under that made an entry which no follower would read.

## The fix

A request that may add rows is answered `busy` while the offsets that wait take over a megabyte. So a batch has those, and the rows of one more request.
Whoever sends a batch, a leader refuses it above 28 MiB. If that ever happens to a group, its coordinator loads again from the rows.

## The test

`deletions_do_not_pile_up_into_one_huge_batch` in the groups crate, and `a_batch_that_nearly_fills_a_message_is_not_proposed` in the commit crate.

## The cost

A group that commits some twenty thousand offsets at once may be told to retry.

**Review.** The first reproduction was run again. Its later deletions are answered `busy`, and puts succeed on every partition.
