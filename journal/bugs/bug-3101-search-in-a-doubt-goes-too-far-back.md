# Bug 3101: Kafka's search by time went too far back in a doubt

**It had two causes. Kore took the stop for longer than it was, and the check did not know the rule of bug 1652.**

**Found by.** The check of promises, with seed 83002 at `ccc60db2`. A second run failed in the same way, 127 times.

**How it showed.** All machines lost power for 0.28 s, with no NTP, and the clocks were accepted 8 s later. A search for a time in those seconds gave an event with an earlier timestamp.

**Causes.**

- Those events were dated 0.28 s early, and the search goes back by the stop, so that it misses none that was committed after the time. The check still wanted the first such *timestamp*. No answer meets both, since [the dates cannot be right](bug-2603-events-of-a-doubt-are-dated-early.md).
- The search went back by 0.36 s. So most answers were events that had been acknowledged before the time, by up to 76 ms. The stop's upper bound had the wide readings of [bug 3100](bug-3100-outvoted-node-keeps-a-lead.md).

**Fix.** That bug's fix narrows the bound to a round trip.

The check now takes an earlier offset only with no NTP, for an event that Kore dated, that was not acknowledged before the time, and among events that are dated before they were sent. It allows its usual slack for clocks. It also has a new demand: a search must pass no such event that was sent after the time.

**Cost.** None.

**Tests.** Those of bug 3100. The check has a planted search that goes too far back.
