# Bug 471: an event that is stamped just after a pause is aged by it

**How it showed.** It was found as a sibling of [bug 470](bug-470-events-aged-by-a-stop.md). Two replicas of three are paused with all their clocks, and serve for a while before they hear another node.
Retention then deleted the events of that while early, by the length of the pause.

**Cause.** The leap that makes up for a pause moved lifetimes, but retention did not allow for it.

**Fix.** A node adds its last pause to the leaps that retention leaves out. The log's `EventClock` counts a pause too, once a leader has logged it, so a replica that ran on allows for it as well.

Until then, that replica cannot know that the events were stamped by a wrong time. It [ages them from their arrival](bug-495-events-aged-by-a-pause.md).

**Tests.** `an_event_is_not_aged_by_a_pause_that_its_replicas_had_yet_to_find` and the two after it, in `sim/tests/sim/retention.rs`.

**Cost.** Until one retention period after a pause of its machine, a node keeps events longer, by the pause and by any leaps that an operator has made.
