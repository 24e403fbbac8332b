# Bug 2800: the search by key missed events of an earlier release

**The search reads every partition of a stream that an earlier release made.**

**Who found it.** An independent test of upgrades.

**How it showed.** librdkafka wrote 40 keys under 0.1.0. After the upgrade and one native append, 29 of them had no events.

**Cause.** The append settled the stream as hashed. No earlier release left the mark of [bug 1802](bug-1802-search-by-key-misses-events.md), so its absence proved nothing.

**Fix.** An upgrade, or a restore of an earlier release's backup, marks every stream.

**Cost.** A search of such a stream reads all its partitions.

**Test.** `an_upgrade_assumes_nothing_of_where_an_earlier_release_put_keys`.
