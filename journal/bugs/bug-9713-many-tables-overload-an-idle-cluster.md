# Thousands of small tables overloaded an idle cluster

**A Raft group's sizes and due tables cost time only for the tables that have been lent out for a change since the last count.**

**Who found it.** An independent test of Kore at its limits.

**How it showed.** With 5,000 tables of 200 rows and no client, a shard's iteration took over 50 ms. At 300 batches a second, up to 21% failed.

**Cause.** The sizes, the count of dirty rows and the search for expired ones each walked every table, many times in each tick.

**Fix.** One type owns the tables. Lending one out takes it out of the totals, and a count every 50 ms puts it back. So a total is always exact, and no writer can forget to update it, as it could with running totals. Ordered tables take turns to be sorted.

**Cost.** One test of a flag for each write.

**Test.** The test in `crates/core/partition/src/table/tables.rs`.
