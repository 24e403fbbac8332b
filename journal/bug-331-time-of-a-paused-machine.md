# Bug 331: a paused machine's time can prevail

**This is open. One paused machine can leave cluster time behind by its pause, if a second fault hides the nodes or the clocks that would correct it. Older keys then outlive their TTLs by that much.**

**How it shows.** There are two ways.

1. Machines reboot and take their time from the woken one, as in [bug 330](bug-330-copied-time-outvotes.md). They restart again while the nodes that ran throughout are away, and so forget
   that it is a copy. Or their wall clocks never gave them reason to doubt it. The others are outvoted when they return.
2. Only one other node ran throughout, so the vote is a tie. The wall clocks are off by over 10 s, and the paused machine's has been set, so [their gap](bug-370-tie-that-wrong-clocks-decide.md) does not break it. Lifetimes end by the earlier time while that lasts. They keep
   the difference if the clocks are accepted meanwhile, or if a rebooted node takes that time.

Cluster time is then behind the wall clocks. If all machines reboot, they believe a stop of up to 30 s, and that includes the lag. So the lifetimes that began by the slow time end early by it.
So they do if a returning node wins a tie.
The time also lags if a node is paused just as it accepts the clocks, though that alone changes no lifetime.

**What was tried.** Bug 330's fix closes the case with no second restart. To let a later time win whenever the wall clocks agree with it is unsafe, by argument: a newcomer that has guessed from wrong
clocks would win too, and the lifetimes that count as confirmed would not move.

**What is left to try.** A node could save a copy as a copy, with the time since which it is unconfirmed. In a tie, a node could use the fact that its peer was silent for as long as it is now behind.
And a saved time could say how far the wall clocks were ahead of it.

**Tests.** `nor_do_they_set_it_back_if_they_restart_before_the_others_are_heard` and `a_paused_machine_does_not_hold_the_time_back_while_the_wall_clocks_are_wrong`, in `sim/tests/clocks.rs`, are expected to fail.
