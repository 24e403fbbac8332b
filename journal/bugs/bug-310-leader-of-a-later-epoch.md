# A follower served lost events on the word of a leader in a later epoch

**A leader tells a follower where a stream ends only if both are in the same epoch.**

## How it showed

A review of [bug 3](bug-003-stale-replica-reads.md) found it. A follower was frozen, and its leader came back on an old disk and was recovered alone. The follower thawed with a fetch
waiting. In one run of three it served an event of the lost history, at an offset that a new event had taken.

## The cause

The follower asked the leader that it remembered, and took the answer to be of the epoch that it remembered. The same node led the new epoch, and answered.

## The fix

The question has the follower's term. The leader refuses it if that is of another epoch than its own.

## The test

`stale_replicas::a_leader_in_a_later_epoch_confirms_nothing_for_a_follower_of_an_earlier_one`, on real processes.

## The cost

None.
