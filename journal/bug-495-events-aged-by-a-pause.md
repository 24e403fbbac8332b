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

## What is open

An event still gets too early a time in these cases. Each needs a paused machine, and lasts until heartbeats have spread the time, which takes about 0.3 s.

| case | what is left to try |
|---|---|
| A follower fails as the pause begins, so the leader wakes without knowing of it. | Check the time before every entry. A trial for batches with events kept the event, but every append of a healthy cluster would take one more round trip. |
| One follower is down, and the other wakes. The vote on the time is a tie, and an event gets its earlier bound. | Hold entries for a few seconds while the bounds are far apart. |
| The paused machines are [a majority of the partition](bug-162-paused-majority.md), or [their time prevails](bug-331-time-of-a-paused-machine.md) for a while, which can be long. | No check can show the pause. |

A node that was paused [allows for that in retention](bug-471-events-aged-by-a-pause.md), and so does every replica once a leader has logged the pause. A replica that ran on can still drop its copy early
before then, or if no leader logs it.

The test is `nor_if_a_follower_fails_as_the_pause_begins`, which is expected to fail.
