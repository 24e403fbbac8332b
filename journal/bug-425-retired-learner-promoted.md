# Bug 425: a learner that ends unseen can be promoted just as it is replaced

**This is open. It loses nothing, and gives no wrong answer.**

**How it shows.** A learner has caught up, and its machine loses power. An empty directory at its address is admitted, and the leader promotes the learner before its own map says so.
If the new voters have no majority without that node, the partition has no leader until `kore cluster recover`. That goes on from the old leader's log, which has every write.
With one learner, the simulator showed it for a reboot of up to 100 ms, and not for one of 200 ms. A longer reboot may do if the promotion waits for another learner.

**Cause.** Admission goes by the leader's report, which does not bind the leader. [Bug 423](bug-423-incoming-voter-retired.md) covers only a process that is seen to end. To close the race, a leader that reports would have to hold its promotions until the admission is decided.

**Test.** `nor_if_its_leader_has_not_seen_it_end`, in `sim/tests/restarts.rs`, is expected to fail.
