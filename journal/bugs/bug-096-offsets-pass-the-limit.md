# Committed offsets passed the memory limit

**Near its memory limit, a coordinator counts each offset row that is written against a fixed allowance.**

## How it showed

A user reset a thousand offsets in each of a thousand new groups. All were stored while ordinary puts were refused, until the nodes ran out of memory.

## The cause

Groups' rows are written even near the limit, so that consumers keep working. The groups' own limit counted their members, and not their offsets.

## The fix

A coordinator does not know which rows exist. So from the moment that any replica of the group's partition is near its limit, it counts each row once, when it is first written, against an
allowance of a 64th of the limit. Beyond that it answers `near_limit`. A row that has been counted can always be written again, so running consumers go on.
A native member commits in its own batches, so its stream's rows are counted when it joins.

## The test

`group_memory::near_the_limit_new_offsets_are_bounded_and_old_ones_still_move`.

## The cost

Near the limit, and once the allowance is used up, a group that has been idle since cannot commit or take a new native member.

**Review.** The coordinator first went by its own node's memory alone, so a follower with less room was not protected. It now goes by the pressure reports too.
The test is `a_follower_near_its_limit_bounds_offsets_too`. The allowance is still sized by the coordinator's limit.
