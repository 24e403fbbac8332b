# The `kafka` stage of CI failed now and then

**The stages take turns, kcat is told to outlive its brokers, and a repeat is allowed only after the member has joined again.**

**How it showed.** On a busy machine, 2 runs of 33 failed with no fault in the server. One more failure refused [some unreleased work](../runs/unreleased-work.md).

**Causes and fixes.**

1. In that work the stages ran side by side, and two of them installed the Kafka clients, which deletes the old ones. Here the stages take turns, so
   this cannot happen.
2. librdkafka does not reconnect to a broker that it has no use for. So after each node had been killed once, kcat took all for down, and exited.
   Its consumers now have `-E`. One that stops consuming still fails the story.
3. Two acts allowed no record to come twice. But a busy machine moves leaders, and a member whose coordinator has moved may join again and repeat
   what it had not committed. The acts now remove repeats, but only if the group's generation shows such a join.

**Test.** The stage itself: `cargo xtask conformance`. A script that kills each node in turn showed the second cause in 4 runs of 4, and in none with `-E`.

**Review.** An independent review found the acts as strict as before while the generation shows no second join, with one exception: a repeat that the
`read_committed` member gets after it has had every record, and before it leaves, is no longer noticed.
