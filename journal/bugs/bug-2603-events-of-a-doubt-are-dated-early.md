# Bug 2603: an event that commits in a doubt is dated early

**This is open, and no fix keeps the other promises. It is the rest of [bug 1110](bug-1110-read-from-a-time-misses-events.md), and was listed as an assumption.**

**Found by.** A review of the assumptions. Kore knows when it is in doubt, so this is none.

**How it shows.** All machines reboot with no NTP. Until the clocks are accepted, each event's commit time is early by the stop, and stays so. Its retention is right, and a read from a time finds it.

**Why no fix is possible.** A stop of a day with right clocks reads the same as one of a second after which the clocks are a day ahead. So an event gets the same date in both runs, or waits in both.

| choice | the promise that it breaks |
|---|---|
| Hold the append. | Writes go on during a doubt. |
| Correct the date later. | An offset has one timestamp for ever. |
| Date it by the wall clocks. | It is as wrong in the second run. And dates never fall, so every later event has that date until it has come, long after the clocks are put right. |

An early date is the only error that ends with the doubt.

**Test.** `an_event_that_commits_in_a_doubt_has_the_date_of_its_commit` is expected to fail. `an_event_that_commits_in_a_doubt_is_dated_early_by_no_more_than_the_stop` has the bound.
