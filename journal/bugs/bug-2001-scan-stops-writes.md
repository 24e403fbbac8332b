# Bug 2001: a retried scan of one row stopped all writes

**A scan's index and a snapshot's old rows give way at 82% of the memory limit, before writes are refused.**

**Who found it.** An independent test of tables.

**How it showed.** Nodes were at 69% of their memory. A reader retried a scan of an unordered table, and puts to another table were refused for as long as it did.

**Cause.** The index grew until the node was near its limit. Each retry began with a count, which needs no index but renewed its lifetime.

**Fix.** Building an index spends the shard's share of the spare memory. Once there is none, the index is freed whole, and its scans are refused for two seconds. A count renews nothing.
Indexes under 2 MiB for a node stay, and so do those of Kore's own tables. Snapshots get their smaller allowance at the same mark.

**Cost.** Between 82 and 85%, a scan of a large unordered table is refused, and a snapshot of a busy table expires sooner.

**Test.** `a_scan_whose_index_does_not_fit_is_refused_and_stops_no_writes`.
