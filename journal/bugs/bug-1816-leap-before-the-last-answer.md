# Bug 1816: a timer moved though one replica had run throughout

**Before a long leap, a new leader waits 100 ms for the replicas outside its quorum.**

**Who found it.** A sweep of fresh simulator seeds.

**How it shows.** `--timers` seed 410008040 moved a timer by 6 s.

**Cause.** The new leader went by its first quorum, which had not measured the outage.

**Fix.** The wait applies only while some lifetime is unconfirmed. A restarted node also saves when it met its companions, so the first neighbour that it hears no longer replaces them.

**Test.** `a_key_keeps_its_expiry_though_the_replica_that_ran_on_answers_last`.
