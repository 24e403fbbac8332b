# Bug 510: a doubt in a history that was lost stops retention

**A replica that gives up a lost history now gives up that history's time too.**

**How it showed.** A partition logged that [a stop was in doubt](bug-470-events-aged-by-a-stop.md). Then `trust-disk` went on from copies that were older, and the new history never had a doubt.
A replica that came back with the lost history, and caught up from the leader's log, deleted no event by age until it restarted.

**Cause.** During a doubt, events age only by the log's time, of which retention is told by an entry or a snapshot. Nothing told it when the state was emptied, so it waited for the end of a doubt that no log had.

**Fix.** Whenever a replica drops the events that its state has not published, it gives retention that state's clock. It does so no earlier, because the events of the doubt need the old one for as long as they stay.

**Test.** `a_doubt_in_a_history_that_was_lost_does_not_stop_retention`, in `sim/tests/sim/retention.rs`.

**Cost.** None.
