# After `trust-disk`, a returning replica deleted the last copy of sound events

**A Raft group also records its offsets at the last entry that it knows to have been committed before an epoch.**

- **Found by:** an independent test of the limits that the documents admit.
- **How it showed:** Two replicas had lost their event files, and were trusted. The third deleted its events as it returned, if its checkpoint was lost, or if the trusted log ended with an entry that had never committed.
- **Cause:** The only recorded offsets were those after the trusted log's last entry, and a replica had to have applied that very entry.
- **Fix:** Each replica records its offsets just before it first applies an entry in a later epoch's term. Every history of the old epoch has that entry. A replica with no checkpoint keeps its events up to there, if its log shows that it has been in no other epoch. A group keeps the records of 16 epochs, where it kept four. [Some cases are left](bug-9014-last-copy-that-nothing-names.md).
- **Cost:** After `trust-disk` or `recover`, a checkpoint has two more offsets for each stream partition, where it had one.
- **Test:** `sim/tests/sim/last_copy.rs`.
