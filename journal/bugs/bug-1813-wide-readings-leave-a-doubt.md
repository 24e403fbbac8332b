# Bug 1813: a stop stayed in doubt with perfect clocks

**Readings that are too wide to agree count as unheard.**

**Who found it.** A sweep of fresh simulator seeds.

**How it shows.** `--backups` seed 4720036 stayed in doubt.

**Cause.** Slow heartbeats just before the stop counted as clocks that disagreed.

**Fix.** They no longer change whether the clocks were synchronised.

**Test.** `slow_heartbeats_just_before_a_stop_do_not_put_it_in_doubt`.
