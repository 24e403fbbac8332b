# A woken node kept its stale time, if a peer had stopped just before the pause

**While a node outvotes a later clock, it learns nothing from the wall clocks until every reading is newer than that dissent.**

- **Found by** the simulator, as a request ID that ran 1.6 s after its window. It was first blamed on the rewritten commit path, which had only changed the seed's timing.
- **How it showed.** Node B stopped, and under 3 s later C's machine was paused with its clocks. C woke, and served by a time that lacked the pause, while A kept the true time. Keys outlived their TTLs and events were dated early, by the pause. No batch ran twice, because each log goes by its own time.
- **Cause.** C's clock had stood still, so B's last reading looked fresh, and with it C outvoted A. C served nothing yet, but it noted that the wall clocks were ahead of cluster time by the pause. When B's reading expired, the vote was a tie, and C asked the wall clocks to decide it. Less that lead, they showed its own time. A had no lead, and decided for itself.
- **Fix.** The rule above. The tie is then decided with the lead from before the pause.
- **What is left.** A pause can still be taken for a lead, if the stopped peer's wall clock was ahead and NTP steps the woken one's before it has heard anybody. That is argued, and was not seen. A short pause was also left, and became [bug-7501](bug-7501-short-pause-taken-for-a-lead.md).
- **Tests.** `a_stopped_peers_last_reading_does_not_make_ntp_choose_a_paused_clock`, and `synchronised_wall_clocks_find_a_pause_that_began_just_after_the_third_node_stopped` in the simulator.
