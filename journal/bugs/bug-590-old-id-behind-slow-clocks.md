# Bug 590: a batch can run after its ID's window, if all machines reboot with their clocks behind

**This is open. The batch still runs at most once, and its caller gets the true outcome.**

**How it shows.** In the simulator's seed 70003956. All machines stopped, and came back with their wall clocks five minutes behind. The first copy of a batch from during the stop then arrived, a second
after its generated ID's window had closed. It should have been too old, and it committed. In 70117721 of `--timers` and 70215409 of `--compaction`, the clocks came back ahead, and were then set back.

**Cause.** While a stop is in doubt, [an ID waits](bug-329-abort-of-an-old-id.md) if most wall clocks put it past its window. Clocks that show a time before the stop say nothing of its length, so no ID waits.
The log's time leaves the stop out. So no earlier outcome of that ID has been forgotten, and nobody has been told that it was too old.

**Why it is open.** No code can know how long that stop was. Nor does an ID's date show that it is old. One that a client made during the stop has the same date as one that a new client makes afterwards,
since cluster time goes on from where it stopped. That was the case in two of the seeds. To refuse both would stop all writes with generated IDs until an operator came.
The IDs that are dated before the stop, as in 70117721, could wait, which would narrow the bug. That has not been tried. It would hold up the retries that follow even the shortest such stop.

**Test.** `nor_is_an_old_id_run_if_the_clocks_come_back_behind`, in `sim/tests/sim/clocks_after_a_stop.rs`, is expected to fail. Its ID is dated during the stop.

This is now a stated assumption of [one rule for time](../one-rule-for-time.md).
