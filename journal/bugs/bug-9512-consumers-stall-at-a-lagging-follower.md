# Bug 9512: Kafka's consumers stalled at a follower that was full or cut off

**A consumer reads from a follower only while that follower's leader has it in step.**

- **Found by** an independent test of Kafka's clients.
- **How it showed.** 10 of 30 consumers got no record and no error for 110 s at a follower with a full disk. One with a rack was sent again and again to a follower that its leader could not reach.
- **Cause.** The follower answered that there was nothing new, and the leader named any replica that the control group could hear.
- **Fix.** Both go by the leader's list of silent and lagging voters. The leader names none of those, and such a follower answers `NOT_LEADER_OR_FOLLOWER` when it has nothing to send. A ReadIndex for each idle partition would have delayed the busy ones in the same fetch.
- **Cost.** While consumers use followers, a node fetches each leader's status every 2 s.
- **Tests.** `a_leader_sends_no_consumer_to_a_follower_that_it_cannot_reach` and `a_full_follower_sends_its_kafka_consumers_back_to_the_leader`.
