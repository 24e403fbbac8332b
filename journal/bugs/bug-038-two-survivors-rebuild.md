# Bug 38: one recovery rebuilt a group on two survivors

**A survivor rebuilds its group only with the consent of every other holder that is not lost.**

**How it showed.** Two survivors with equal logs each became the only voter. Both took writes, and one lost them. If they led
in the same term, each made the other discard its copy.

**Cause.** A replica that was rebuilding reported itself as incomplete, so the next plan chose the other survivor. Nothing in
the nodes prevented a second rebuild. A rebuild also went on without a peer that had been silent for ten seconds.

**Fix.** The request for salvage now asks for consent too, and has no timeout. The order names the lost holders, which need
not answer. A holder refuses if it has a leader or a longer log. One that has finished a rebuild always has a longer log, and
of two that are under way, one gives way. A holder answers only once it has the plan's map, and so the fence. Replicas report
that they are rebuilding, and the plan keeps its choice. If the control group has no replica left, every member must answer
or be named as lost.

**Test.** `of_two_survivors_that_are_given_orders_only_one_rebuilds` and
`a_survivor_that_has_begun_to_rebuild_stays_the_chosen_one`, in `sim/tests/sim/after_recovery.rs`. The first gives orders as two
operators would, with the survivors cut off from each other for 15 s or not.

**Cost.** Survivors that cannot reach each other are not rebuilt until they can, or until one is switched off and named as
lost. The control group no longer waits ten seconds for the lost nodes.

**Review.** An independent reading tried consent with two orders at once, a restart of either survivor, a survivor that has
finished and does not lead yet, a restoring one, and a learner whose leader is dead. Consent is not saved, and need not be: a
restart ends the asker's rebuild, and a holder that has consented must ask in turn. It found no second rebuild.
