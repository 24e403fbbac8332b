# Bug 1802: the search by key missed events

**The search reads every partition unless the map can name all those where the key was ever hashed.**

**Who found it.** Two independent tests, of the core and of the operator's tools.

**How it shows.** After a stream had grown five times, half of its keys had no events. So had keys that producers placed before `--key-placement hashed`.

**Cause.** The map keeps four former numbers of partitions, and only the present placement.

**Fix.** A full list means that some may be missing. A change of placement now leaves a mark. A change that an earlier release made has none, which was [bug 2800](bug-2800-search-after-an-upgrade.md).

**Test.** `a_search_finds_events_that_were_placed_before_many_growths_or_by_another_hash`.
