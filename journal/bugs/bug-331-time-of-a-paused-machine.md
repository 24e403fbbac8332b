# Bug 331: a paused machine's time can prevail

**This is open in part. A paused machine can still leave cluster time behind by its pause, if no other node has run without a break since before it. Older keys then outlive their TTLs by that much. No fix is left to try.**

## What is fixed

**A restart made a clock of a copy.** Machines rebooted and took their time from the woken one, as in [bug 330](bug-330-copied-time-outvotes.md). They restarted while the nodes that ran throughout were away,
and then outvoted those. A node now saves that its time is a copy. It also saves since when its time is unconfirmed, or the lifetimes of that time would end early when it is corrected.

**A slow wall clock raised no doubt about a copy.** A copy was doubted only if the node's wall clock was ahead of it. Any difference of over a second now counts.

**Wrong wall clocks could not break a tie.** A time is now *steady* if it has only ticked on since a majority had it. A pause can leave such a time behind, but nothing can put it ahead.
So of two times that tie, a steady later one wins, whatever the wall clocks say. A tick that is a second late ends that until a majority agrees again, because the monotonic clock may have leapt.
We considered letting any later time win, but a newcomer that has guessed from wrong clocks would win too.

**A short stop included the lag.** If all machines rebooted while cluster time was behind the wall clocks, they took the difference for part of the stop. The lifetimes that had begun by the slow time ended early,
and a chosen ID could run twice. So it could after the wall clocks had jumped forward by under 30 s. A node now saves how far a majority of the wall clocks is ahead, and takes that off a stop that it believes.
It does not if the stop would then be negative, because the clocks have been set back.

**The clocks were accepted at a machine that had just woken.** Its readings lacked the pause, and the new epoch hid that from every node. A node now reads the clocks after the command, and waits while a peer's time is ahead of its own.
If it was cut off, it still went by its old readings after 0.5 s, and its epoch later overruled the right time. Random faults met that in 3 runs of 800. Now only readings from after the command count.
If no majority of those agrees within 4 s, the node changes nothing, and the command says so.

The tests, in `sim/tests/sim/clocks_outvoted.rs`, `clocks_after_a_stop.rs` and `clocks_accepted.rs`, are `nor_do_they_set_it_back_if_they_restart_before_the_others_are_heard`, `nor_do_they_shorten_a_lifetime_if_both_restart`, `nor_if_all_wall_clocks_are_slow`,
`a_paused_machine_does_not_hold_the_time_back_while_the_wall_clocks_are_wrong`, `clocks_that_were_ahead_before_a_short_stop_do_not_prolong_it`, and `accepting_the_clocks_at_a_machine_that_has_just_woken_prolongs_no_key` with the two after it.
On real processes, `a_node_that_cannot_read_most_clocks_says_that_it_has_not_accepted_them`. Three stories accepted the clocks after two nodes of three had failed. They now give the command a moment before the second fails,
and any story fails if a node refuses clocks that it was meant to accept.

**Cost.** A heartbeat is 3 bytes longer. While a node has reason to doubt its time, it logs about 20 bytes more with each. `accept-clocks` takes effect up to 0.5 s later, or 4 s at a node that is behind, and needs a majority that is in touch.
If fast clocks are put right during a short stop that is longer than their error, the stop now seems shorter by that error, so older keys end late. No node can tell that from clocks that stayed fast, where the keys used to end early.

## What cannot be fixed

In each case, the nodes read the same clocks and get the same messages as in a second run, in which the paused machine's time is right.

| what happens | the second run |
|---|---|
| All other machines reboot during the pause, and hear the woken one first. | Nothing is paused, and they boot with fast clocks: see [bug 328](bug-328-stop-believed-too-soon.md). |
| Some do, and the nodes that ran on stay away. The wall clocks of the rebooted ones are slow by just as much as the pause. | Nothing is paused, every clock is right, and the other nodes have failed. |
| The only other node that runs has restarted or stalled during the pause. The wall clocks are off by over 10 s, and [their gap](bug-370-tie-that-wrong-clocks-decide.md) does not show the pause. | That node's monotonic clock has leapt forward. |
| The machine is paused just as it accepts the clocks, before another node hears of that. | Nothing is paused, and the other nodes fail or are slow. |

If the woken machine's wall clock is corrected, the second run of the first row is one in which that clock jumps forward with the others.

To go by the later time would end lifetimes early in the second run, which cannot be undone. To wait would stop every key that has a TTL until an operator came, after faults as common as a reboot.
So lifetimes end by the earlier time. If a majority has gone by that, and a node with the right time later prevails, the lifetimes that began meanwhile end early. Those nodes have no sign of a pause, as in [bug 162](bug-162-paused-majority.md).

The test of what remains is `machines_that_boot_in_turn_after_a_pause_prolong_no_key`, which is expected to fail.

[One rule for time](../one-rule-for-time.md) ends nothing early here. The lateness that is left is a stated assumption.
