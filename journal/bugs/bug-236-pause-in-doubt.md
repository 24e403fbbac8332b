# Bug 236: one paused machine ended a doubt, or prolonged every lifetime that began in it

**A node whose lower bound a peer has raised keeps its idea of the stop until it has heard its neighbours again. A leader in doubt asks its followers before it takes a leap for one.**

**How it showed.** All machines were off for 40 s. Before the clocks were accepted, one was paused for 30 s. Keys from before the stop were then found 40 s after their TTLs. In other runs,
the keys that had been put since the stop outlived theirs by the pause. A random test of lifetimes found both, in one run of twenty.

**Cause.** The woken node took its bound from the first heartbeat, while its readings of most wall clocks were from before the pause. The difference was a short stop, which it believed and spread.
And a leader in doubt could not tell its own pause from a better bound, so it moved the lifetimes by both.

**Fix.** The followers say how long they have had the log's last command, as for [bug 230](bug-230-two-stops-in-doubt.md), and a pause is in that age. If the leader has logged its old time
since it woke, the lifetimes move as before, but those rows then wait as after a second stop. Before any move of over a second, a leader waits 100 ms for the followers beyond its quorum.

**Tests.** `one_paused_machine_does_not_end_the_doubt` and `a_leader_that_is_paused_in_doubt_shows_no_key_long_after_its_ttl` in `sim/tests/sim/clocks_in_doubt.rs`, and `sim/tests/sim/lifetimes.rs`.

**Cost.** A partition logs nothing for 100 to 200 ms when a doubt ends, or before it moves lifetimes for a pause.
