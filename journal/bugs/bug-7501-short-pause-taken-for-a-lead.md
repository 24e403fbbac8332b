# A short pause that ended in a cut put cluster time ahead

**In a wide tie no node serves until one side has given way, and a lead that no majority has agreed with decides nothing.**

- **Found by** the simulator, on two nodes. One called a time past 485 ms before it had come. [bug-7201](bug-7201-stopped-peer-hides-a-pause.md) had argued that this was left.
- **How it showed.** B's machine was paused for 0.98 s with its clocks, and A's messages stopped reaching it 0.46 s before the end. B woke, and NTP stepped its wall clock at once. The time was ahead 60 s later.
- **Cause.** B made up its pause only as far as A's last heartbeat, which had waited in its socket. Its wall clock was ahead of that by under a second, so it took the rest for a lead.
  With no third clock the next vote was tied, and each node decided it for itself by its own lead. After a minute B leapt to the wall clocks, and A took the same leap.
- **Fix.** At first, a woken node took at most 100 ms for a lead. [no-tie-is-won-alone](../no-tie-is-won-alone.md) replaced that.
- **Tests.** `the_rest_of_a_short_pause_is_not_taken_for_a_lead`, and `a_short_pause_that_ends_in_a_cut_does_not_put_the_time_ahead` in the simulator.
