# Bug 470: an event that is stamped just after a reboot is aged by the stop before it

**This is open in part. Rebooted nodes now wait 3 s for the time. If the nodes that ran on are heard later than that, retention can still delete an event early, by the length of the stop.**

**How it showed.** In run 3875 of [the check of promises](check-of-promises.md), two machines of four lost power for 9 s, and started together. All clocks were right. For half a second, puts
reported an expiry that was 9 s too early. Events of that moment were deleted 3 s later, before their stream's retention had passed.

**Cause.** The two heard each other's heartbeats first. Neither knew the time, so they served with the stop [in doubt](bug-061-guessed-stop.md), by the time at which they had stopped. Then a peer told
them the true time. That leap moves lifetimes, but retention allows only for the leaps that an operator makes. So the events seemed older by the whole stop.

## What is fixed

The wait of [bug 328](bug-328-stop-believed-too-soon.md) covers that run, but only stops of up to 30 s. A longer one is more common, and ages events by more. So a rebooted node now also waits
up to 3 s before it doubts a longer stop, if any node is unheard.

The test is `an_event_is_not_aged_by_a_stop_that_ended_just_before_it`, in `sim/tests/retention.rs`.

**Cost.** After a stop of all machines for over 30 s, service returns up to 3 s later if a node is still down, or if some nodes are not neighbours.

## What is open

A majority of a partition's replicas reboots, and serves for a while before it hears any node that ran on. The events of that while are deleted early by the stop, and at once if the stop was
longer than their retention. No longer wait closes that, because the same nodes must serve if the others are gone.

**What is left to try.** Let retention allow for this leap as it does for an operator's, with a second `SkippedTime` that heartbeats spread and the log saves. The first cannot be used, because leaders move
lifetimes by it. It must grow only if a leader has stamped an entry in the doubt, or one node's long absence would suspend retention everywhere. And a replica that ran on must
learn of it before it gets those events. This has not been tried.

The test is `nor_if_the_nodes_that_ran_on_are_heard_late`, which is expected to fail.
