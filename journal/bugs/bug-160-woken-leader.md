# A leader that woke from a pause used its old time

**Whatever depends on the time waits for a round of ReadIndex, in which a follower checks the leader's time.**

This was what remained of [bug 59](bug-059-paused-machine.md). A paused virtual machine cannot tell that it was paused. With a replica down, nobody can replace it,
and it goes on leading. It learned the time from heartbeats in about 0.3 s, and until then it showed keys that had expired in the pause. If it also lost its
leadership then, the lifetimes that it had just begun ended early.

Only a round trip between a request's arrival and its use of the time can show a pause. So the answer to a ReadIndex now has the follower's time. The leader
does not count one that is over 100 ms ahead of its own, until heartbeats have been exchanged since the round began. A command waited for such a round if it had a chosen ID,
put a TTL, or depended on a row that had one. A get of such a row is not left to its client to confirm.

We considered asking only while a voter is absent, which would cost a healthy cluster nothing. But a voter can fail as the pause begins, and the leader then wakes
without knowing of it. Since [bug 496](bug-496-commit-time-after-a-pause.md), every command waits.

The tests are `a_paused_leader_that_dies_as_it_wakes_shortens_no_lifetime` and `a_leader_that_wakes_shows_no_key_that_expired_in_its_pause`.

Each such command takes one more round trip to the nearest follower, with no sync. That seems to cost the main job about 12% more CPU: see [the changelog](../runs/fixes-of-0.1.0.md#what-the-fixes-cost). [Bug 162](bug-162-paused-majority.md) is what a follower cannot show.
