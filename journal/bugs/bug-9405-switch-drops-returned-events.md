# A planned switch dropped events that had returned into a gap

**When events return, `follow` takes a base, no point is final before that, and the standby begins again from it.**

- **Found by** an independent test of the second site, on real processes.
- **How it showed.** The standby began while a gap was accepted. The events returned, and after a switch that had "every batch" they were a gap again.
- **Cause.** No log entry has such events, and the standby never left its first base. Without a new base, even a restart would not have helped.
- **Fix.** The rule above. A majority of the replicas decides whether a gap has closed, as it decides for a base, so the two cannot disagree for ever.
- **Test.** `a_planned_switch_keeps_events_that_have_returned_since_the_standby_began`.
- **Cost.** The standby copies everything again, and a switch waits for that and for the base.
