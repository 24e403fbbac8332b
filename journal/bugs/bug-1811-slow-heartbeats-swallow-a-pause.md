# Bug 1811: a stop gained an earlier pause

**The wall clocks' lead from before a stop stands as far as the readings allow.**

**Who found it.** A sweep of fresh simulator seeds.

**How it shows.** Seed 411002454 ended a key 0.3 s early.

**Cause.** A stop was believed from slow heartbeats. The time's wide bounds reached the wall clocks, were narrowed to them, and so gained an earlier pause.

**Fix.** The lead is kept while the bounds are narrowed.

**Test.** `slow_heartbeats_after_a_stop_add_no_earlier_pause_to_it`.
