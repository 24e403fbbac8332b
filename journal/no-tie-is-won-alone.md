# No tie is won alone

**In a wide tie the wall clocks can tell a node to give way, but never that it has won. They are read less the last lead after which a majority still had the node's time.**

## The problem

Each node decided a tie for itself, by the wall clocks less its own *lead*: how far it had found them ahead of its time. A woken node cannot tell its own pause from a lead.
So each side could win, and the two then served by different times for good. A minute later the slower one leapt to the wall clocks, and took the other past them.

[Bug 7201](bugs/bug-7201-stopped-peer-hides-a-pause.md) and [bug 7501](bugs/bug-7501-short-pause-taken-for-a-lead.md) each closed one way to learn a false lead. With both fixes, 7 of 400 runs of the model's new kind of fault still failed, and keys were shown up to 3.3 s late.
Two true leads can differ too: two machines are paused and agree on their lead, one of them stops, and the third returns from a cut.

## The rule

- **Safety.** A node that the wall clocks agree with stays in doubt until its readings show no wide tie. So no lead, true or false, lets two sides serve or leap. An operator's decision needs no such wait, because every node reads it alike.
- **Progress.** A lead counts in a tie only once a majority has agreed with the node's time, by heartbeats from after the lead was measured. It is kept as an offset from the elapsed time, which a leap does not change.
  A stop of all machines still goes by the newest lead, since a greater one can only make the stop shorter.

Both special cases are deleted. No format changes.

## Options

The others are argued.

| option | why not |
|---|---|
| Ignore the lead in a tie. | With a true lead, a clock that jumps by as much would win. |
| Take the smaller of the two sides' leads. | A jump of a monotonic clock makes a lead too small, as a pause makes it too great. |
| Only the rule for safety. | A short pause beside a dead node would need an operator, where NTP is promised to do. |

## The price, and what is left

- The winning side waits about one more round of heartbeats. If each side would win, both wait for a third node or an operator.
- At first the agreed lead was not saved. A process that restarted in a tie took its own pause for a lead, and the cluster waited for an operator. It is now in the log beside the time, and 2,000 runs with restarts all end by themselves.
- A machine that booted in a tie of under a second copied the first time that it heard, and so decided the tie. We had only argued that. With a monotonic clock that jumped by 0.3 to 0.9 s, keys ended early by as much in a quarter of the model's runs.
  A node that lacks the time now waits to hear all its neighbours, for at most half a second. Its own wall clock then decides. That also ended the keys that were shown late, which the model had excused.
- We argued that this wait is over too soon for a node that hears nobody at first. It is not: it counts from the first peer heard, and a story now shows that.
- A jump of 5 s makes a leader forget its peer's reading. If the third machine booted just then, its heartbeat passed for a vote, though it had no time, and overruled the follower that objected. Keys ended early in 6 of 120 runs.
  Our first guess was that a follower with no time must check nothing, and it left 17 of 1,200. Now a vote counts only if some peer in it knows the time, which leaves none.
  A second reader found no way for that to hold a leader up for good: a follower that it hears copies its time, and each wait before that is bounded. A story shows that with the third machine off.
- **Left:** a clock that jumps is believed while no other that knows the time can be heard. The guarantees state it.

## The model

A paused machine now finds its peers' last heartbeats in its socket. Every run requires that nodes which hear each other serve by one time, and `Faults::Ties` pauses a machine beside a stopped one.
Random runs now first catch the planted bug "confirms at once" at seed 4,137, so a story catches it instead, in 48 seeds of 60.
