# Bug 1815: a kill in the first second moved a timer

**A new log has no unconfirmed lifetimes, and the first time is saved and shared before it is used.**

**Who found it.** A sweep of fresh simulator seeds.

**How it shows.** `--timers` seeds 4710194 and 410008632 fired a timer late by the outage.

**Cause.** A new log counted its lifetimes as unconfirmed since 1970. The first time was also used before it was saved, and before the peers had it.

**Fix.** All three are mended, since one alone does nothing.

**Test.** `a_clusters_first_key_keeps_its_expiry_when_all_nodes_are_killed`.
