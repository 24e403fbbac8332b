# Bug 496: an event that is stamped just after a pause has too early a commit time

**A follower now checks its leader's time before every entry, and a leader waits out a tie with a woken peer. That is open if no check can show the pause: the time is then too early by it, so a read from a time can start after the event.**

It was first a part of [bug 495](bug-495-events-aged-by-a-pause.md), in which retention deleted such an event early. That fix leaves the time as it is.

**How it showed.** A virtual machine was paused for 30 s. An event that was sent as it woke got the time from before the pause, in these cases:

1. It was the leader's, and nobody replaced the leader. One follower was down, or the two could not reach each other.
2. It was a follower's, and the other follower was down. The vote on the time was then a tie, and an event gets its earlier bound.

## Fix

- **Every command waits for [a follower's check](bug-160-woken-leader.md),** in `LeaderState::run_actions`. At first, only a leader that knew a follower to be down did that.
  But a follower can fail as the pause begins, and a leader cannot tell whether its followers reach each other.
- **A leader logs nothing while the earlier bound is over a second behind a time that a node has reached.** Heartbeats settle such a tie in about 0.3 s. If they do not, the leader goes on after 4 s.

So an event's time is no earlier than its batch's arrival. A pause can still come between the check and the commit. The call is then open all through that pause, and retention goes by the event's arrival.

## Tests

`a_woken_leader_that_knows_a_follower_to_be_down_gives_an_event_the_right_time` and the three after it, in `sim/tests/sim/retention.rs`.
`a_leader_waits_only_four_seconds_for_a_tie_to_end` pins the limit.

Some tests relied on a leader that logs an entry with no check. None showed a loss of service, and each reaches its state in another way now:

| tests | they need | set-up |
|---|---|---|
| Those of [bug 26](bug-026-floor-of-a-dead-peer.md) and [bug 34](bug-034-floor-of-a-former-voter.md) | an entry that never commits | The network passes ReadIndex, and loses the entry. |
| Five of clocks and one of health | a sweep that a woken leader logs by its old time | The pause begins while a follower's answer is on its way. |
| Two mutants of [bug 495](bug-495-events-aged-by-a-pause.md) | an event with the old time | The same. |

A leader that is cut off now logs fewer entries that never commit. The random runs still catch 51 of the 52 mutants that they judged. The other, `sim-damage-unnoticed`, has nothing to do with such entries, and only one seed in about 2,000 caught it before.
A test of the store judges it now.

## Cost

Every logged step of a batch takes one more round trip to the nearest follower, with no sync, so locks are held for longer. Commands that linger share fewer entries, as each waits for its own round.
A jump of a node's wall clock now holds all of its writes up once, as it [held some](bug-162-paused-majority.md).

These are medians and ranges of five alternating runs of `kore bench`, with 3 healthy nodes, 16 partitions, and 1 ms added to each round trip and sync. The machine was overloaded, so the figures are rough.

| run | before | after |
|---|---|---|
| `transfers`, 32 clients, 100,000 accounts | 2,153/s (1,519–2,371) | 1,544/s (1,427–1,882) |
| The same: CPU for each | 333 µs (328–409) | 473 µs (375–504) |
| The same with 16 accounts | 599/s (509–681) | 413/s (346–469) |
| The same: CPU for each | 1,485 µs (1,351–1,553) | 2,135 µs (1,881–2,232) |
| `orders` at 2,000/s: p50 | 56 ms (31–92) | 35 ms (26–308) |
| The same: CPU for each | 484 µs (374–590) | 454 µs (421–514) |

The rows of `orders` are within the noise, and one run of each build had updates that failed. At 20 updates a second, with 20 and 40 ms added to each round trip, its median went from
123 and 243 ms to 144 and 293 ms, in one run each. That is from six round trips to seven. Capacity was not measured.

## What is open

The paused machines are [a majority of the partition](bug-162-paused-majority.md), or [their time prevails](bug-331-time-of-a-paused-machine.md). The follower that checks the leader's time is then as far behind, or is outvoted.
The first lasts until heartbeats have spread the time, which takes about 0.3 s if the other nodes can be heard. The second can last long. The nodes cannot wait for the others, as those may have failed.

The test is `commit_time_is_right_after_leader_and_follower_are_paused`, which is expected to fail.

This is now a stated assumption of [one rule for time](../one-rule-for-time.md).
