# After a disk was replaced, some events were uncounted for good

**Any replica that has uncounted events as first stored reports their size.**

- **Found by:** four independent checks, under load.
- **How it showed:** The status said that a stream with `--retention-bytes` had uncounted events "as after an upgrade", in clusters that were never upgraded.
- **Cause:** Only the leader measured. One that had caught up by a snapshot had copies of the events that its predecessor had yet to measure, and logged those with no bytes.
- **Fix:** Each replica looks for uncounted ranges that it has in a segment from the log, and sends the leader their size. Having the leader wait for that was rejected: no timer can tell it that no replica has the originals. Events of which every replica has only a copy stay uncounted, and the status now says so.
- **Cost:** The log has one more kind of command.
- **Test:** `a_follower_counts_the_events_of_which_its_leader_had_only_copies` and `a_leader_that_has_only_copies_of_some_events_gets_their_sizes_from_a_follower`.
