# Cluster time runs with the monotonic clocks

**Decision.** Entries are stamped with a time that starts from the wall clocks and then runs with the
monotonic ones. Wall clocks within 10 s pull it by 1 ms a second, and others not at all. A restart takes
it from the machine's uptime or from peers. Only after every machine has rebooted are the wall clocks
asked again, and a long stop then needs `kore cluster accept-clocks`.

## The problem

Stamps were the [vote of the wall clocks](time.md), and the time in a log only rises. An independent
review of `aa64b0d` set two clocks of three an hour ahead for 3 s: every generated request ID was "too
old" from then on. With all three 8 days ahead for 4 s, retention deleted the streams. A jump back, which
we then tried in the simulator, refused every ID as being from the future.

## Options

None of these was measured: they differ in what they lose, not in speed.

1. **Let log time go back** when the clocks do. Forgotten IDs could then run twice, and deleted events
   stay deleted.
2. **Stop serving** while the clocks disagree with the monotonic clock. Safe, but a bad NTP source is then
   an outage, when the node knows the time perfectly well.
3. **Limit the step between two entries of a log.** An idle partition cannot tell a jump from a quiet
   hour, and retention does not go through a log.
4. **Keep time by the monotonic clocks, and vote on that.** Chosen. The vote is needed because a paused
   virtual machine's monotonic clock stands still.

## Restarts

A monotonic clock ends with its process, so each heartbeat's log record also holds cluster time, the boot
ID and the uptime. That measures any stop without a reboot. A node that did reboot asks its peers.

If all have rebooted, a long stop and a fast clock look the same. Stamps were already intervals, so the
doubt is simply stamped: lifetimes end by the saved time, and start by the wall clocks. Writes go on, and
nothing goes early in either case. The price is that everything lasts longer, request IDs included. So a
stop of 30 s is believed at once, and one under an hour after five steady minutes. A clock that is set to
another time zone is at least an hour off.

## What we got wrong on the way

- **Accepting the clocks would have deleted fresh events.** After a stop of 8 days, events carry the old
  time until the operator's word, and would then look 8 days old. So retention does not count a leap
  until one whole retention period after it (`SkippedTime`).
- **Taking the peers' bounds makes time creep.** A reading is up to a round trip wide, so two nodes could
  push each other forward. A node only ever moves to the nearer end of its peers' bounds.
- **Believing a stop by itself began a new epoch,** as an operator's word does. An independent review
  rebooted two nodes of five behind a cut, with clocks 50 minutes fast. After five minutes they believed
  those, and their epoch would then overrule the three that had never stopped. A node now believes a stop
  only while it hears every neighbour, and begins no epoch by that.

## Clocks that are wrong at the founding

They are believed. Once they were put right, every ID that a client dated by its own clock was "too old".
Nodes now tell clients cluster time, and a client dates an ID by the later of that and its own clock
(`client/src/policy/id_clock.rs`). Cluster time alone would be behind after the client's machine was
suspended. No rule on the servers changed, so no ID can run twice.

An ID from the future is never run, but it may have run while the clocks were ahead. Its home used to look
only in its own table, and without the ID's lock. Such a batch is now replaced by a lookup that takes that
lock, wherever the ID lives (`Plan::lookup`). A refusal therefore costs a log entry.

## Since then

Lifetimes no longer start by the wall clocks while a stop is in doubt, and no stop of over 30 s is believed without an
operator. A leap now moves lifetimes with it. See [bug 58](bugs/bug-058-leaps-of-cluster-time.md) and
[bug 61](bugs/bug-061-guessed-stop.md).
