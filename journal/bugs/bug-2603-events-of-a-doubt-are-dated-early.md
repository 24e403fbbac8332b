# Bug 2603: an event that commits in a doubt is dated early

**This is fixed, by [no-time-no-service](../no-time-no-service.md). Nothing is served until the time is known.** The test is `an_event_that_is_sent_in_a_doubt_has_the_date_of_its_commit`. The rest of this entry is from before that.

**Found by.** A review of the assumptions. Kore knows when it is in doubt, so this is none.

**How it shows.** All machines reboot with no NTP. Until the clocks are accepted, each event's commit time is early by the stop, and stays so. Its retention is right, and a read from a time finds it.

**Why no fix is possible.** A stop of a day with right clocks reads the same as one of a second after which the clocks are a day ahead. So an event gets the same date in both runs, or waits in both.

| choice | the promise that it breaks |
|---|---|
| Hold the append. | Writes go on during a doubt. |
| Correct the date later. | An offset has one timestamp for ever. |
| Date it by the wall clocks. | It is as wrong in the second run. And dates never fall, so every later event has that date until it has come, long after the clocks are put right. |

An early date is the only error that ends with the doubt.

**Kafka's look-up by time.** Release 0.2.0 promised that it is exact. In a doubt it now goes back by the stop's upper bound, and the check of promises [excuses](bug-3101-search-in-a-doubt-goes-too-far-back.md) an event that was acknowledged up to 1.1 s before the time. That is far more than Kore usually needs: of 372 early answers in five runs, the worst was acknowledged 1 ms before the time.

**One run is unexplained.** In an independent test at `9b819568`, the check rejected five look-ups, with `-with tier,no-ntp -nodes 4 -shards 2 210102 200`. The three that it printed were 1 to 5 offsets early, after three of four machines had come back. The history was not kept, so it is not known which condition of the excuse failed. The same command passed once more, and those five runs had no such answer. They found [bug 4500](bug-4500-search-in-a-doubt-passes-a-new-event.md), which errs the other way. Three longer runs of reboots had none either. A direct trial on three nodes, with one away or none, gave the exact offset for a time in the stop and for each of 30 events that came 100 ms apart after it.
