# A woken node kept its stale time, if a peer had stopped just before the pause

**A tie is judged by the last lead of the wall clocks after which a majority still had the node's time.**

- **Found by** the simulator, as a request ID that ran 1.6 s after its window. It was first blamed on the rewritten commit path, which had only changed the seed's timing.
- **How it showed.** Node B stopped, and under 3 s later C's machine was paused with its clocks. C woke, and served by a time that lacked the pause, while A kept the true time. Keys outlived their TTLs and events were dated early, by the pause. No batch ran twice, because each log goes by its own time.
- **Cause.** C's clock had stood still, so B's last reading looked fresh, and with it C outvoted A. C served nothing yet, but it noted that the wall clocks were ahead of cluster time by the pause. When B's reading expired, the vote was a tie, and C asked the wall clocks to decide it. Less that lead, they showed its own time. A had no lead, and decided for itself.
- **Fix.** At first, a node learnt no lead while it outvoted a later clock by old readings. [no-tie-is-won-alone](../no-tie-is-won-alone.md) replaced that.
- **What the first fix left.** A short pause, which became [bug-7501](bug-7501-short-pause-taken-for-a-lead.md), and a stopped peer whose wall clock was ahead. The model of time now has both.
- **Tests.** `a_stopped_peers_last_reading_does_not_make_ntp_choose_a_paused_clock`, and `synchronised_wall_clocks_find_a_pause_that_began_just_after_the_third_node_stopped` in the simulator.
