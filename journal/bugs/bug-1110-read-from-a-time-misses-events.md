# After a reboot with no NTP, a read from a time missed events

**Events that commit in a doubt are dated early by the stop, so a search by time passed them. Each log now notes those periods, and a search goes back by as much.**

- **Found by** an independent test of what the manual admitted.
- **It showed** when all machines were off for 8 s. `stream fetch --since` then gave nothing, though an event had been acknowledged after that time.
- **Cause.** Cluster time leaves out a stop that is in doubt, and the search compared it with the reader's clock.
- **Fix.** Each Leap that begins, changes or ends a doubt notes from which date on events are early, and by how much the wall clocks say so. That is replicated state, so it outlasts restarts and restores. With right clocks the search is exact, and with fast ones it only begins early.
- **Rejected.** Holding appends would stop a cluster with no NTP until an operator came. Dating events by the wall clocks would stop retention for years if those were years ahead, because dates never fall.
- **What remains.** The dates themselves stay early. Kafka's search must give the first record with such a timestamp, so it still goes by them. Doubts from before the upgrade are not noted.
- **Cost.** A reader that resumes from such an event's own date gets earlier events of that doubt again.
- **Test.** `a_read_from_a_time_finds_the_events_that_were_dated_in_a_doubt`.
