# Bug 323: accepting the clocks while a majority was paused ended its next lifetimes early

**No node finds a pause in which the clock epoch has changed. So the first leader of a new epoch moves the log's unconfirmed lifetimes by all of its leap that nothing accounts for.**

**How it showed.** A leader and its follower were paused for 30 s, and the clocks were accepted meanwhile. They woke, committed a put by their old time, and the leader died. The key expired 30 s early.

**Causes.**

1. The next leader moved no lifetime by more than the accepted leap, and took all of them for confirmed, since its own time was.
2. A woken node has its new epoch from a heartbeat that was sent early in its pause. A leader measured its leap by that one.
3. A follower that had gone on to the new epoch told a leader of the old one that it had not been paused.

**Fix.** The next leader takes the time since the log's last entry, less the age that a quorum has measured. The lifetimes that no leader has logged as confirmed move by that, and their rows
[wait](bug-237-pause-that-nobody-can-place.md). It first waits for fresh heartbeats. An answer from another epoch confirms nothing.

We first moved only those of the log's last 4 seconds, in which heartbeats confirm a clock. But a woken majority that is cut off stays unconfirmed for longer, and may restart before it can say so.

**Tests.** `nor_does_it_if_the_clocks_were_accepted_in_the_pause` and `nor_if_it_dies_long_after_that_pause`, in `sim/tests/sim/clocks_paused.rs`.

**Cost.** After `accept-clocks`, a partition logs nothing for about 0.2 s, or for up to 4 s if a neighbour has just failed. If no replica ran meanwhile, the timers that its last leader set fire late by the time since its last entry,
and requests for those keys wait for that long.
