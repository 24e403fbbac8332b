# A majority of a partition's replicas that is paused together confirms its own old time

**This is open in part. Any later leader now moves the lifetimes that such a majority began, and a wall clock that shows the pause stops it from answering. If no clock shows it, the majority can
still show an expired key as it wakes.**

A leader checks its time with a majority of its partition, by [the fix of bug 160](bug-160-woken-leader.md). If those machines were paused together, or the partition has one replica, the check passes.
Heartbeats from the other nodes tell it the time in about 0.3 s, and it corrects the lifetimes that it has begun. But if it lost its leadership first, those lifetimes ended early, and a
chosen ID could run twice.

## What is fixed

- **The next leader moves the lifetimes.** Every quorum has a node of the paused one. Each node remembers the last leap of its time, and names it in its answers to ReadIndex. One that is
  still behind shows that by its time. Each replica remembers, in steps of 100 ms, when the latest lifetimes began. A new leader logs nothing until a quorum has answered. If the log ends in a
  pause of one of them, it moves the lifetimes that began in that pause. It does not if the last leader was still heard 4 s after the pause, or if a leader has since logged that they are right.
  A leap can come in steps, because the first heartbeats that a node reads were sent early in its pause. So if the last leader had begun to move them, the next one moves them the rest of the way.
- **A jump of the node's own wall clock counts as a pause.** A suspension stops only the monotonic clock, and some hypervisors set the wall clock as they resume a machine. After a jump forward of
  over a second, no round of ReadIndex ends until the neighbours have been heard, or for 4 s.
- **A library's chosen ID is safe by [its date](bug-153-copy-delayed-past-its-id.md),** unless that came from a paused node too. The paused leader refuses a date from its future.
- A time counts as confirmed only when a majority of the neighbours has been heard. So a paused majority that wakes cut off from the rest still corrects its lifetimes when it meets them.

We considered moving the unconfirmed lifetimes at every change of leader, by the time since the log's last entry. That needs no evidence of a pause. But a key that was put just before an outage would
then outlive its TTL by the whole outage, and outages are far more common than pauses.

The tests are `a_leader_that_was_paused_with_its_follower_and_dies_shortens_no_lifetime` and `a_majority_whose_wall_clocks_show_its_pause_shows_no_expired_key`. The cost is one round trip and one entry
after each election in a partition that has lifetimes, and the wait after a jump of a wall clock.

## What cannot be fixed

Take two runs. In the first, the majority is paused for 30 s, with all its clocks, and a get then arrives. In the second, nothing is paused, every other node fails, and the get arrives at once. Let the
other nodes' messages in the first run be slow. The majority reads the same clocks and gets the same messages in both runs, so it does the same in both. In the second it must show the key, because a
partition with a healthy majority serves, and the key is alive. So it shows the key in the first, where it has expired. A wait for the neighbours with any bound only makes the needed delay longer,
and every request that depends on the time would pay a round trip to a majority of all nodes.

That assumes that the get carries no time. [Dates on reads](#dates-on-reads-were-tried) narrow the bug, but do not close it.

The same holds for a put that is acknowledged just as the majority wakes, if those machines then lose power before any other node hears them. Their disks are those of a run in which the put came
just before a power cut, with no pause. The key must expire by its logged time in that run, and so it does in both, which in the first is early. It is enough that
the leader loses power, if the next quorum has no other node that was paused.

For the same reason a majority cannot tell the puts of its last moments before the pause from those of its first moments after. It moves both, and all its chosen IDs, and those keys wait for the length of the pause: see [bug 237](bug-237-pause-that-nobody-can-place.md).

**Review.** Both arguments hold. A third limit that was listed here could be fixed: see [bug 235](bug-235-pause-forgotten.md). The fix itself caused
bugs [233](bug-233-clock-that-keeps-jumping.md) and [234](bug-234-one-paused-follower.md).

The test of what remains is `a_majority_that_was_paused_with_all_its_clocks_shows_no_expired_key`.

## Dates on reads were tried

In a prototype, the Rust client sent its date with every request. A shard held a request whose date was over a second ahead, until heartbeats had confirmed or corrected its time, for at most 4 s.
It held only that request, so one client's clock harmed no other. In the simulator, two replicas of a partition among seven nodes were paused for 30 s. These are the runs, of 20, that showed an expired key:

| as they wake | today | with dates | if a client keeps its highest date |
|---|--:|--:|--:|
| an idle client gets, scans or tests the key | 20 | 0 | 0 |
| a client that has tried throughout gets it | 20 | 20 | 0 |
| a get has no date | 20 | 20 | 20 |
| the two are also cut off from the other nodes | 20 | 20 | 20 |

- **A busy client loses its date.** Its calls stall, so it asks for the map, and a woken node tells it the old time. So it needs a second date, which never falls. The date of a chosen ID must still fall.
- **A date that never falls stays wrong.** Cluster time rightly leaves out a suspension of all machines, and a stop that is in doubt. After such a suspension, the client's get took up to 200 ms where it had taken 1 ms, and nothing would end that.
  No node can tell it to go back, because the paused ones would say the same.
- **The wait must end.** A majority that hears nobody cannot tell a right date from a wrong one. It showed the key after 3 s. To refuse would stop that client's reads on a sound partition.
- **HTTP, plain gRPC and Kafka have no date,** and the node that forwards for them may be a paused one. Nor has a client that first connects to a woken node.

So it would need a second clock in four libraries, slow some clients for good, and leave the bug open on every other path. It was dropped.

[One rule for time](../one-rule-for-time.md) makes the lateness a stated assumption. One early end is still open: that of a key, if the whole
quorum also loses power before it has found its pause, and most of the cluster's clocks are synchronised. [That entry](../one-rule-for-time.md#an-expiry-that-moved) has the reason and a lead.

That last early end is closed: the key's [deletion is delayed](../delayed-deletions.md).
