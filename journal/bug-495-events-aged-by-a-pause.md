# Bug 495: an event that is stamped just after a pause is aged by that pause

**This is open in part. A leader that nobody could replace now checks its time before every entry. In the other cases, retention can still delete an event early, by the length of the pause.**

**How it showed.** One replica of three was down, and the leader's virtual machine was paused for 30 s. As it woke, it stamped an event with its old time. The stream kept events for 18 s, so the
acknowledged event was deleted at once.

**Cause.** A follower [checks its leader's time](bug-160-woken-leader.md) only for commands that involve a TTL or a chosen ID. But every event gets the time of its entry, and retention goes by that.

## What is fixed

A paused leader is replaced, and its entries never commit, unless too few other voters are left to elect one. So every command now waits for that check while the voters that have answered in the
last second are no majority without the leader.

The test is `an_event_is_not_aged_by_a_pause_of_its_leader`, in `sim/tests/retention.rs`.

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

An event still gets too early a time in these cases. Each needs a paused machine, and lasts until heartbeats have spread the time, which takes about 0.3 s.

| case | what is left to try |
|---|---|
| A follower fails as the pause begins, so the leader wakes without knowing of it. | Check the time before every entry: see below. |
| The followers cannot reach each other, even one way. Both answer the leader, but they cannot elect another. | The same. |
| One follower is down, and the other wakes. The vote on the time is a tie, and an event gets its earlier bound. | Hold entries for a few seconds while the bounds are far apart. |
| The paused machines are [a majority of the partition](bug-162-paused-majority.md), or [their time prevails](bug-331-time-of-a-paused-machine.md) for a while, which can be long. | No check can show the pause. |

A node that was paused [allows for that in retention](bug-471-events-aged-by-a-pause.md), and so does every replica once a leader has logged the pause. A replica that ran on can still drop its copy early
before then, or if no leader logs it.

The tests are `nor_if_a_follower_fails_as_the_pause_begins` and `nor_if_its_followers_cannot_reach_each_other`, which are expected to fail. The last two cases have no test here.

## What is left to try

**The first two cases have a known fix, which has not been finished.** In `LeaderState::run_actions`, let every command wait for a round, and delete `is_irreplaceable`. Or let only those commands wait that can publish an event,
which includes the writes to a table with a change stream.

In a trial in which every command waited, both tests kept their event. The simulator passed 60 seeds each of its plain runs, `--timers`, `--moves` and `--backups`. Every write of a healthy cluster would then pay the cost above.

These steps remain:

- Run the other tests, and the mutants that are judged by seeds, since every schedule changes.
- Run the check of promises.
- Measure the cost in a healthy cluster, and correct what the documents say of round trips.
