# Bug 496: an event that is stamped just after a pause has too early a commit time

**This is open in part. A leader that nobody could replace checks its time before every entry. In the other cases the time is too early by the pause, so a read from a time can start after the event.**

It was first a part of [bug 495](bug-495-events-aged-by-a-pause.md), in which retention deleted such an event early. That fix leaves the time as it is.

## What is fixed

A paused leader is replaced, and its entries never commit, unless too few other voters are left to elect one. So every command waits for [a follower's check](bug-160-woken-leader.md) while the voters that have answered in the
last second are no majority without the leader. Retention no longer needs that wait, but a read from a time does.

The test is `a_woken_leader_that_knows_a_follower_to_be_down_gives_an_event_the_right_time`, in `sim/tests/retention.rs`.

**Cost.** While one replica of three is down, every entry of its partitions takes one more round trip, with no sync. So does every entry of a partition with two replicas.

These are medians and ranges of alternating runs of `kore bench`, with 3 nodes, 16 partitions and 1 ms added to each round trip. The machine was overloaded, so only the second row is clear of the noise.

| run | before | after |
|---|---|---|
| `transfers`, 32 clients, 100,000 accounts, 1 ms added to each sync, one node stopped, 5 runs | 3,647/s (1,803–3,729) | 2,988/s (1,775–3,939) |
| The same with 16 accounts, whose locks are now held for longer | 858/s (790–931) | 638/s (317–735) |
| `orders` at 2,000/s with `kill-hot-leader`, 3 runs: p50 | 21 ms (19–25) | 26 ms (21–28) |
| The same: p99 | 137 ms (92–159) | 95 ms (72–1,000) |

An order puts a key with a TTL, so that command waited already. In the simulator, with one node down, a jump of another's wall clock now holds all writes up once, for up to 0.25 s.

## What is open

Each case needs a paused machine, and lasts until heartbeats have spread the time, which takes about 0.3 s.

| case | what is left to try |
|---|---|
| A follower fails as the pause begins, so the leader wakes without knowing of it. | Check the time before every entry: see below. |
| The followers cannot reach each other, even one way. Both answer the leader, but they cannot elect another. | The same. |
| One follower is down, and the other wakes. The vote on the time is a tie, and an event gets its earlier bound. | Hold entries for a few seconds while the bounds are far apart. |
| The paused machines are [a majority of the partition](bug-162-paused-majority.md), or [their time prevails](bug-331-time-of-a-paused-machine.md) for a while, which can be long. | No check can show the pause. |

The test is `so_does_one_whose_followers_cannot_reach_each_other`, which is expected to fail.

**To check before every entry,** let every command wait for a round in `LeaderState::run_actions`, and delete `is_irreplaceable`. Every write of a healthy cluster would then pay the cost above.
In a trial, that mended the first two cases, and the simulator passed 60 seeds each of its plain runs, `--timers`, `--moves` and `--backups`. Three scripted tests failed, and have not been diagnosed:
`a_complete_replica_does_not_wait_for_an_entry_that_only_a_dead_node_has`, `a_group_recovers_from_a_power_cut_at_the_end_of_a_move`, and one of keys in doubt in `sim/tests/health.rs`.
